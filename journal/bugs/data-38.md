# data-38: each HTTP/1.0 keep-alive request opens a new stream

Status: fixed

Found by a model developer, who compared the rewritten HTTP proxy's code with that of cdf109b.

**How it showed.** The service got each request on a new connection, which loses any state of a connection.

**Cause.** Since [data-2](data-2.md) a request keeps its version, but its `Connection: keep-alive` was still removed.

**Fix.** The proxy sends that header, and reuses the stream if the response has it too.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::http_1_0_keep_alive_reuses_the_stream_if_the_service_agrees`, which fails without the fix.

**Rerun.** There is no script.

**Cost.** None.
