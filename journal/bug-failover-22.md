# failover-22: a relay failure at the start of a client's sleep resets its streams

Status: partly fixed

Found by model testers of streams and of history.

**Cause.** The last circuit ended before the entry relay had reported the client's silence, so the connector held the session for only 4.5 s.

**Fix.** A connector with three working relays holds the session, if the client may have been silent before the failure. See [the rule](bug-failover-1.md), which also has the cost.

**Still open.** An idle stream is reset if its last circuit's relay hangs or is cut off in the first 3 s of a sleep. The connector then sees exactly what it sees when the client is
cut off with that relay, for which it must reset within 5 s. Holding both was tried, and caused [failover-52](bug-failover-52.md).
`known_issues::an_idle_stream_survives_a_relay_that_hangs_at_the_start_of_a_sleep` shows it.

**Test.** `failure::roaming::a_stream_survives_a_relay_crash_at_the_start_of_a_sleep` in the simulator. It failed before the fix.

**Rerun.** `streams/crash_during_sleep.py`: 0 of 8 reset. `history/relay_failure_during_sleep.py`: 0 of 3.

A model tester also saw, once, an active stream reset when an outage of the client began 1 s after its entry relays were cut. cdf109b did the same.
