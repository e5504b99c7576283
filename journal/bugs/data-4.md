# data-4: one POST reaches the service twice through the HTTP proxy

Status: fixed

Found by a model tester of the client.

**How it showed.** Chromium and curl repeated a POST when the response's head on a reused connection was cut or invalid.

**Cause.** Every such error became a bare reset, which a browser takes for the close of an idle connection.

**Fix.** The proxy records whether any byte of a response has arrived, even an interim one. If so, a failure before the final head gives 502. Only a service that itself closes a reused connection without a byte gets a reset passed on, as without a proxy.

**Failed attempts.** None.

**Test.** `interfaces::http_proxy::cut_or_invalid_head_on_a_reused_connection_invites_no_retry`, which fails without the fix.

**Rerun.** `client/http_post_arrives_twice.py` holds for all four responses with Chromium, and for `cut_head` with curl.

**Cost.** If the service resets within a head, that part is never confirmed, so the 502 waits for the flush timeout.
