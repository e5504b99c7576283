# interface-30: `weir connect` has no offset after its client is killed

Status: fixed

Found by a model tester of the history of requests.

**How it showed.** After SIGKILL of the running client, the command printed `confirmed_offset=unknown`.

**Cause.** The offset was sent only in the stream's final report, which a killed client never writes.

**Fix.** With `POST /v1/reports?progress`, the client also sends the offset as it rises, and the command prints the last one. It is at most about 0.15 s old, and never too high.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_fails_when_the_running_client_is_killed` now checks the offset, and fails without the fix.

**Rerun.** `client/killed_client_offset.py` and `history/history.py` hold, once each.

**Cost.** For each `weir connect` with unconfirmed data, 10 timer wakeups and at most 20 lines a second. Not measured. A running client of an earlier release still gives `unknown`.
