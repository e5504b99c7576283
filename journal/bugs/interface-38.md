# interface-38: at a circuit limit, the connector logs complete streams as reset

Status: partly fixed

**Found by.** A model tester of the core. cdf109b has it too.

**Symptom.** With a SOCKS5 user name for each request, 1 to 8 of a few thousand complete streams were logged as `stream_interrupted` and `stream_reset`. No data was lost.

**Cause.** At the limit the client removes idle sessions. One whose last `Ack` and `End` had just left counted as idle, and `Destroy` discards a circuit's queued cells.

**Fix.** A session with unacknowledged stream signals is not idle until a round trip after them.

**Failed attempt.** Waiting for their acknowledgement locked the client out on real processes, because an answer asks for none.

**Test.** `a_session_that_is_removed_at_the_circuit_limit_has_delivered_its_last_signals` in the simulator fails without the fix.

**Rerun.** The finder's `session_churn.py` failed 5 of 5 runs before the fix, and passes 3 of 3 with 4,000 requests each.

**Still open.** That test passed only on its four seeds ([failover-57](failover-57.md)). On 3 of 24, one of 300 streams is complete at the client and `Reset(Finished)` at the connector, with 1,000 of 2,000 bytes confirmed. The teardown arrives about 120 ms after the client's completion, so a relay that pauses for 50 ms has probably dropped the last signals with it. A wait of any fixed length has that race: the session's end must be acknowledged, or carry the final offsets. The test allows 4 failures in 12 seeds.

**Cost.** A session's circuits become free one round trip later.
