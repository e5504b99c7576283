# history-1: the first relay heard after an outage resets every stream

Status: fixed

Found by a model tester on real processes, and by another as scale-4. With one of six relays cut off from the others, a client or connector that returned from an outage and heard that relay first reset its streams as `too_few_relays` within 0.7 s. lone-relay-reset is the same mistake on a starved host.

**Cause.** The row's 4.5 s counted from the failure, so they had passed. A client did not wait for its dials to other relays, and a connector made none.

**Fix.** Both apply [the rule on evidence](../reset-evidence.md). **Cost.** After its own outage, an end takes about 3 s to find a true shortage.

**Test.** `failure::evidence::streams_survive_random_partitions_between_relays_with_outages` in the simulator.
