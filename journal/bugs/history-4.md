# history-4: a client keeps building through two isolated entry relays

Status: fixed

Found by a model tester on real processes. About one client in 35 stayed interrupted while four of six relays worked.

**Cause.** The entries had the connector, so they did not count as cut off from the site. Their lists and each failed build marked the healthy relays as failed, and that was discounted only for reporters of another region.

**Fix.** An entry whose list leaves it too few relays for a path is replaced, and what it reports bears on no other entry's path. A hop that the entry lists as unreachable is rated below any that has only reported failures. Without that, 5 of 1,500 seeds kept choosing such hops.

**Test.** `failure::evidence::streams_survive_random_partitions_between_relays_with_outages` in the simulator.
