# failover-100: a client that stops during a rebuild leaves the service's connection open

Status: fixed

Found by a model tester of the client's fixes. The fix of [failover-97](failover-97.md) caused it.

**How it showed.** If relays failed 0.2 s before the end of the client's drain, the service was reset 7 to 70.5 s after SIGTERM instead of within 3.6 s, in 7 of 7 runs.

**Cause.** The shutdown waited for no session in an outage, even if a new circuit would be ready within its 1 s.

**Fix.** It skips only a session whose outage has already reset its streams, which is the case of failover-97 (client/sessions.rs).

**Failed attempts.** None.

**Test.** `interfaces::commands::stopping_client_waits_for_a_circuit_to_report_the_reset_of_an_interrupted_stream` fails without the fix.

**Rerun.** The three cases of the tester's `stop_during_break.py` and `tests/known-issues/streams/open_cases.py case=client_stop relays=8 dead=4` passed twice each. The last reset came 4.0 s after SIGTERM.

**Cost.** A client that stops during an interruption takes up to 1 s longer to exit. One that has no circuit by then exits without one, as in [failover-52](failover-52.md).
