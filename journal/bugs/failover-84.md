# failover-84: moving a real name resets a stream whose first write is a few zero bytes

Status: partly fixed

Found by a model tester of the clients and connectors. The fix of [data-49](data-49.md) caused it.

**How it showed.** A feed whose first write was `00 00`, to an application that sent nothing, was reset when its real name was removed.

**Cause.** The connector compared only the service's first write with the header of an HTTP/2 SETTINGS frame, and took any prefix for it.

**Fix.** It compares the first 9 bytes, however they are split. Until one differs, the stream may be HTTP/2, and is reset like an unused one: keeping it could send requests to the previous service.

**Failed attempts.** None.

**Test.** `interfaces::names::stream_whose_greeting_only_starts_like_http2_survives_the_move_of_its_host`, which fails without the fix.

**Rerun.** `names_and_origins.py` removes the name before the feed's second write, and still fails. It holds if the removal comes 0.6 s later.

**Still open.** The script asks no more than docs/client.md promises. A stream is reset if the name moves while the application has sent nothing, and the service only 1 to 8 bytes that also start a SETTINGS frame. Keeping it would need a second check before the application's first bytes reach the service, which was not built: a mistake there sends requests to the previous service. `interfaces::names::known_issues` has the case as an expected failure.

**Cost.** None.
