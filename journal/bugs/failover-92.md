# failover-92: a refusing replica hides that the entry is cut off from the other

Status: fixed

**Found by** a model tester of the protocol. The entry's region was partitioned, and the replica there drained or its service was down. New streams timed out after 30 s beside a healthy replica.

**Cause.** The client left an entry only if it reached no last relay of any connector of the site, including those that had refused the stream.

**Fix.** Only the connectors that the session may still use count, and entries agree only about the same set (client/isolation.rs). A refused stream that times out before its next `Open` has left keeps the refusal's reason.

**Test.** The simulator's `routing::a_refused_stream_reaches_a_replica_behind_a_partition` and `routing::a_refusal_keeps_its_reason_beside_a_replica_in_a_dead_region` fail without the fix.

**Rerun.** The tester's `refusing_replica_hides_partition.py`: 4 of 4 streams timed out before the fix. After it, all 12 of its three faults took at most 2.4 s.

**Cost.** While a third of the relays, or 8, are down and no other replica is attached, a refusal waits for a change of entry: up to 0.8 s in the simulator.
