# failover-7: after a sleep, streams go to a stopped connector for 56 s

Status: fixed

**Found by** a model tester of history. 40 of 57 requests failed although a replica was up.

**Cause.** A session whose connector was missing took new streams until it had no subflow, and subflows on silent links stay for `roaming_timeout`. `Open`s were written to them, and so could not move.

**Fix.** Such a session takes no new streams once all its subflows are reported or on failing links. An `Open` waits while its session is interrupted, or no subflow is both free of suspicion and has answered since the last sleep (client/opens.rs).

**Test.** The simulator's `routing::the_first_stream_after_a_sleep_reaches_a_running_connector` fails without the fix.

**Rerun.** `history/stale_idle_session.py` holds.

**Cost.** One more round trip for an open on such a session.
