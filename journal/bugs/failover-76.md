# failover-76: a replica whose only relay is the entry is not tried

Status: fixed

**Found by** a model tester of routing. With `connector.relay_count = 1`, a stream was refused as `service_down` although the service worked at a replica.

**Cause.** No path starts and ends at one relay, so the build for the replica failed as `SiteOffline`. After a connector's refusal, the client took that for proof that no replica was left.

**Fix.** The refusal is final at once only if every attached connector has refused. Otherwise the client changes its entry, as it does for a first attempt (client/failures.rs).

**Test.** The simulator's `routing::a_refused_stream_reaches_a_replica_whose_only_relay_is_the_entry` fails without the fix.

**Rerun.** The tester's script is lost, so the case was scripted again for real processes. 3 of 72 streams were refused before the fix, and 0 of 216 after it.

**Cost.** If a replica is attached and no entry has a path to it, the refusal waits up to 8 s.
