# failover-57: simulator tests fail on other random values of the clients

Status: partly fixed

A model found it together with failover-56. The simulator had a setting, `client_rng_offset`, that skipped one random value so that recorded seeds replayed. With other values some tests failed, so they passed only by the choice of their seeds.

**Fix.** The setting is deleted. That showed the rest of [interface-38](interface-38.md), which is now fixed, and four rare failures that de75b2e has too. Their tests now run many seeds:

| Case | de75b2e | da7ebab | Limit in the test |
|---|---|---|---|
| A wait of 5 s after a crash at 128 kbit/s ([failover-33](failover-33.md)) | 49 of 1,000 runs, at most 10.6 s | 64 of 1,000, at most 13.8 s | 17 of 200, and none waits 11 s |
| The same after a pause or a cut, with two sessions | 30 of 1,000 | 33 of 1,000 | 8 of 100 |
| Links that share a connector's queue add 120 ms at p99 | 3 of 360, at most 444 ms | 4 of 360, at most 839 ms | 4 of 120 |
| A policed link drops over 3.5% of its packets | 2 of 240, at most about 4% | 2 of 240, at most about 6% | 1 of 12 drops 4%, and none 5.5% |

Each of the first three counts is the 99th percentile of a Poisson distribution with de75b2e's rate, rounded up by at most one. Those three also have an expected failure with the promise's own limit. No difference between the builds' counts is significant: the first is 1.4 standard deviations.

**Wrong guesses.** Exact failing sets for these races: an unrelated change of the wire format altered one within minutes. Then counts from one or two samples, which the next change of timing exceeded, and then counts from the current build, which would have hidden a regression.

**Cause of the shared queue's delay.** A trace of `Baseline::finish_observation` on 36 trials shows it in all four failing ones, and in one that passed. A link backs off, sees a queue of 18 to 31 ms that its siblings still hold, and takes it for TCP's. It then tolerates four times that queue. In three trials, links went on to take the longer queue for TCP's in turn: 18, 85 and 282 ms within 8 s.

**Still open.** Links that share a bottleneck need one baseline and one decision to compete. No fix was tried. The policer's drops were not traced, and have only their bound as a test.

## With one controller for the port

A connector's links now have one baseline and one decision to compete ([shared-bottleneck.md](../shared-bottleneck.md)). None of 600 trials adds 120 ms, so the expected failure is deleted, and the limit is 1 of 120. The other three cases are unchanged.
