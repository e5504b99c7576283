# interface-26: a second SIGTERM does not stop a connector

Status: fixed

**Found by** a model tester of the routing fixes. With a sleeping client it exited 4.7 s later. The fix of [failover-6](failover-6.md) had caused it.

**Cause.** The wait for the clients' replies was in the part of the shutdown that a second signal does not cancel.

**Fix.** It is now part of the drain.

**Test.** `interfaces::connector_state::second_signal_ends_the_wait_for_a_sleeping_client` fails without the fix.

**Rerun.** The tester's `second_signal_waits.py` holds.

**Cost.** None.
