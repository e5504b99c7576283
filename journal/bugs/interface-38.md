# interface-38: at a circuit limit, the connector logs complete streams as reset

Status: fixed

**Found by.** A model tester of the core. cdf109b has it too.

**Symptom.** With a SOCKS5 user name for each request, 1 to 8 of a few thousand complete streams were logged as `stream_interrupted` and `stream_reset`. No data was lost.

**Cause.** At the limit the client removes idle sessions. One whose last `Ack` and `End` had just left counted as idle, and `Destroy` discards a circuit's queued cells.

**Fix.** A session whose last `End` is unacknowledged is not idle. The client asks for a reply on it, and removes it at a later attempt.

**Failed attempts.** Waiting for one round trip still lost the `End` behind a relay that paused for 50 ms, in 3 of 24 seeds. Waiting for the acknowledgement without asking for it locked the client out on real processes, because an answer asks for none.

**Test.** `a_session_that_is_removed_at_the_circuit_limit_has_delivered_its_last_signals` in the simulator fails without the fix, and passes on its 24 seeds.

**Rerun.** The finder's `session_churn.py` failed 5 of 5 runs before the first fix, and passed 3 of 3 with it. It was not run with the second.

**Cost.** A session's circuits become free one round trip later.
