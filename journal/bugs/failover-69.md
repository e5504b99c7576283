# failover-69: data waits for more than 5 s behind a degraded relay

Status: open

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** In 28 of 6,000 random seeds, data that was sent waits beyond 5 s while one relay is degraded, by up to 5.7 s. No report is late.

On saturated CPUs, streams in the `degraded_relays` and `double_degradations` scenarios of `scripts/check-promises` resume up to 5.4 s late. With 4 jobs on 5 CPUs, 2 of 9 runs of each showed that.

**Cause.** Of 26 such seeds, 20 have a client at an RTT of 600 ms or more, and five others have only three relays. In those that were traced, a relay's
idle connections were found dead one after another, and each cost a detection of over 2 s and a build of nearly 3 s.

**Fix.** None. The changes for [failover-73](failover-73.md) left the count at 26. Streams that [failover-70](failover-70.md) no longer loses are late instead, which raised it to 37.

**Test.** The count of its class in `seeds.rs`. With four relays or more, a wait beyond 15 s, or an interruption beyond 5 s, fails every run.

**Bulk connections found in turn.** Seed 43916 has three relays, an RTT of 700 ms and a relay whose bulk connections are dead. Four were found one after another, and data waited 20 s. A relay that loses a link to a stalled bulk connection now sends a keepalive on those of its other links. `seeds::scenarios_that_once_failed_keep_every_promise` fails without that. The other delays of this class remain.

**What the listed seeds wait for.** Eleven of the 20 `DELAYED_SEEDS` of `seeds.rs` still showed a class at 4080135b, and their traces were read. No rule was changed for them.

| Seeds | Wait |
|---|---|
| 70000874, 70001464, 70005274, 42318, 123130 | One of only three relays drops large packets, so every path fails until it recovers |
| 520012030, 540036432 | One of only three relays restarts, and the build after its return takes four round trips of over 600 ms |
| 70000082, 70003138 | A link is found dead after 2.5 to 3 s at an RTT of over 600 ms, in the first seed twice in a row |
| 70002178, 70004086 | A crash at an RTT of about 700 ms. The build takes 3 s, and the data 2.4 s more in the first seed, which also dials four relays to [check for a shortage](../reset-evidence.md) |
