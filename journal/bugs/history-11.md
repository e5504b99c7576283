# history-11: at an RTT of 700 ms a reset beats the dial that would refute it

Status: fixed

Found by a model tester on real processes, as the rest of [partition-reset](partition-reset.md). The client's two entry relays lost the other four, and 4 of 4 streams were reset as `too_few_relays`.

**Cause.** The dials started with the first report, and the reset did not wait for them.

**Fix.** The reset waits for a finished [check](../reset-evidence.md), which starts when the last subflow fails.

**Tests.** `failure::evidence::streams_survive_random_partitions_between_relays_with_outages`, and `a_shortage_resets_within_5_seconds_at_an_rtt_of_700_ms` for the row's time.
