# failover-69: data waits for more than 5 s behind a degraded relay

Status: open

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** In 28 of 6,000 random seeds, data that was sent waits beyond 5 s while one relay is degraded, by up to 5.7 s. No report is late.

**Cause.** Not traced seed by seed.

**Fix.** None was tried.

**Test.** `seeds::known_issues::data_flows_within_5_seconds_of_a_degradation`. A wait beyond 15 s, or an interruption beyond 5 s, fails every run.
