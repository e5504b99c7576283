# data-53: after an upgrade to h2c, requests for other services reach the first

Status: fixed

Found by a model tester of the clients and connectors. The fix of [lead-h2c](lead-h2c.md) exposed it.

**How it showed.** `curl --http2 -x PROXY http://a/ http://b/` got both responses from `a`.

**Cause.** After a 101 response the proxy's connection is a tunnel to one service. An application that has upgraded to another version of HTTP still takes it for a connection to its proxy, and sends every host's requests on it.

**Fix.** The proxy removes an `Upgrade` that offers `h2c`, `h2`, `HTTP` or `TLS` (RFC 2817), in any version, and the headers that `Connection` lists with it. A 101 response to such a request gets 502. Other upgrades, such as WebSocket, Docker's `tcp` and Kubernetes' `SPDY/3.1`, still pass, because their connection serves one request.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::connection_is_not_upgraded_to_a_protocol_that_carries_requests_for_other_services`, which fails without the fix. `http::head::tests::upgrade_is_removed_only_if_a_protocol_carries_http` has the spellings.

**Rerun.** The tester's script is lost. In a new one, curl asks two services that accept h2c in turn. It got `aaaa` before the fix and `abab` after it.

**Cost.** Plain requests stay at HTTP/1.1. HTTP/2 without TLS needs CONNECT (`curl -p`), SOCKS5 or a forward.
