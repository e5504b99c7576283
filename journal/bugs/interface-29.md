# interface-29: an HTTP/1.0 application gets a chunked body undecoded

Status: fixed

Found by a model tester of the fixes.

**How it showed.** A service that answered an HTTP/1.0 request in chunks, against RFC 9112, gave the application the chunk framing. cdf109b decoded it.

**Cause.** Since [data-2](data-2.md), a body kept its framing.

**Fix.** For such an application the proxy writes only the chunks' data, and then closes. A truncated body is a reset. Framing counts as confirmed only once the data before it is.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::chunks_are_decoded_for_an_http_1_0_application`, which fails without the fix.

**Rerun.** `http_raw_cases.py` holds.

**Cost.** That connection is not kept alive.
