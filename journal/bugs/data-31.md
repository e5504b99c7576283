# data-31: `Transfer-Encoding: identity` is forwarded beside `Content-Length`

Status: fixed

Found by a model tester of the fixes to the local interfaces.

**How it showed.** The service received both headers, where cdf109b answered 400. The fix of [data-25](data-25.md) caused it.

**Cause.** `identity` was skipped in requests as well as in responses.

**Fix.** A request with `Transfer-Encoding` is refused unless its last coding is `chunked`.

**Failed attempts.** None.

**Test.** Two new cases of `http::head::tests::request_with_ambiguous_framing_is_refused_or_made_unambiguous`, which fails without the fix.

**Rerun.** `proxy_edge_cases.py mode=identity_coding` holds.

**Cost.** None.
