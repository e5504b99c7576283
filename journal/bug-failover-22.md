# failover-22: a relay failure at the start of a client's sleep resets its streams

Status: fixed

Found by model testers of streams and of history.

**Cause.** The last circuit ended before the entry relay had reported the client's silence, so the connector held the session for only 4.5 s.

**Fix.** A connector with three working relays holds the session, unless the client's side has closed a circuit. See [the rule](bug-failover-1.md), which also has the cost.

**Test.** `failure::roaming::a_stream_survives_a_relay_crash_at_the_start_of_a_sleep` in the simulator. It failed before the fix.

**Rerun.** `streams/crash_during_sleep.py`: 0 of 8 reset. `history/relay_failure_during_sleep.py`: 0 of 3.
