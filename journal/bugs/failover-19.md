# failover-19: the first stream after a long sleep is reset

Status: fixed

**Found by** a model tester of streams. A connection within 1 s of waking on a new address was reset.

**Cause.** The `Open` left on a circuit of a session that the connector had ended.

**Fix.** The `Open` waits for an answer ([failover-7](failover-7.md)). One that has left is repeated as in [failover-8](failover-8.md).

**Test.** The simulator's `routing::the_first_stream_after_a_sleep_reaches_a_running_connector` fails without the fix.

**Rerun.** `streams/open_after_sleep.py` holds.

**Cost.** One more round trip for each session's first open after a sleep.
