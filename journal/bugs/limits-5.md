# limits-5: unread downloads through the HTTP proxy exceed `buffer_limit`

Status: fixed

Found by model testers of the client, streams and the request history.

**How it showed.** 800 unread downloads grew a client by 733 MiB.

**Cause.** Each had a pipe and hyper's buffers outside the budget, and its socket had no limit on unsent bytes.

**Fix.** A body is buffered only in the engine ([data-2](data-2.md)), and the socket has a tunnel's limits. Outside the budget are only a head while it is incomplete or unwritten, at most 408 KiB, and 4 KiB that is read along with a request's head.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::unread_responses_stay_within_the_buffer_limit`, which fails without the fix.

**Rerun.** `client/http_proxy_exceeds_buffer_limit.py`, `history/http_proxy_memory.py` and `streams/proxy_memory.py` hold. In the last, the client grew by 90 MiB and reported 90 MiB as reserved.

**Cost.** That of [data-2](data-2.md).
