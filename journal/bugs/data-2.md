# data-2: the HTTP proxy confirms bytes that the application cannot read

Status: fixed

Found by model testers of the client, streams and the request history.

**How it showed.** The connector logged `stream_closed` with 500,062 bytes confirmed, and the application could read 128,951.

**Cause.** A plain request passed through hyper's server, hyper's client and a library pipe, and the pump took that pipe for the application's socket. The same design caused data-3, data-4, data-14, data-22, data-25, limits-5 and the upgraded case of data-13.

**Fix.** The pump now serves the application's own socket, through a `SocketAdapter`. The proxy parses heads with `httparse`, rewrites them, and only tracks where a body ends, so a body goes straight between the socket and the engine. A body's byte is confirmed when the application's kernel has acknowledged it, and a head when all of its rewritten form is. Another stream or a tunnel gets the socket only after that. Mapping confirmations through hyper's buffers was rejected, because hyper reframes bodies and does not say what it holds. The earlier objection to an own parser was request smuggling: a request with ambiguous framing is refused or made unambiguous, a stream carries only one application's requests, and the `http` fuzz target parses each rewritten head again.

**Failed attempts.** The first version passed a body that ends with its connection unchanged, and closed the application's connection. `client/interface_load.py` reuses that connection, and failed. Such a body is sent in chunks again, which `body_that_ends_with_the_services_connection_arrives_in_chunks` checks.

**Test.** `interfaces::http_proxy::confirmed_offset_counts_only_what_the_application_can_read`, which fails without the fix. `interfaces::differential` runs 256 sequences of writes, pauses, closes and resets over plain TCP and through seven interfaces; its two HTTP cases fail without the fix.

**Rerun.** `history/http_false_confirmation.py` (also with `fault=connector_stop`), `client/http_confirmed_offset_too_high.py upgrade=1` and `streams/proxy_false_offset.py fault=KILL` hold. So do the five guard scripts of `client/` and `connector/fault_load.py`.

**Cost.** The proxy no longer has its own thread. Three alternating downloads of 1 GiB on four CPUs of a busy machine ran at 5.8, 2.9 and 2.4 Gbit/s before and 5.6, 3.0 and 2.0 after, which is within the noise. An HTTP/1.0 request stays HTTP/1.0. On Windows, which cannot count a send queue, a response counts as delivered once the next request arrives or the proxy closes the connection.
