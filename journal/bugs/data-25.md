# data-25: the HTTP proxy alters or refuses messages that a tunnel carries

Status: fixed

Found by a model tester of the clients; it includes lead 3.

**How it showed.** Trailers were dropped, chunk framing was returned as a body, a query with `"` got 400, and after a 417 curl's next request reached the service as a body.

**Cause.** hyper reframed bodies and parsed URLs strictly, and the proxy removed `Connection: close` while the request was incomplete.

**Fix.** Bodies, paths and queries pass unchanged ([data-2](data-2.md)). If the service announces a close before the request has ended, the application is told so too.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::chunk_extensions_trailers_and_repeated_lengths_pass` and `service_that_closes_before_the_request_ends_closes_the_connection`, which both fail without the fix, and `http::head::tests::path_and_query_are_forwarded_as_written`.

**Rerun.** `http_messages_altered.py` holds in its five cases.

**Cost.** That of [data-2](data-2.md).
