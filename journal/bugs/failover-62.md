# failover-62: builds keep crossing a partition between regions

Status: fixed

**Found by** the simulator, during work on [failover-37](failover-37.md).

**Symptom.** When the clients' region was cut off from the other regions, streams were reset although the clients reached those regions. With six relays in two regions, all were lost.

**Cause.** Penalties mark the relay that is reported. In a partition that is the working side, so each build preferred the cut-off relays and crossed the cut again.

**Fix.** The client records the hops at which circuits fail or stall. Once a region has failed to reach two relays of other regions, it builds one circuit that avoids that region and disregards its reports (client/isolation/partitions.rs). The reports may be true, so the ordinary builds go on beside it.

**Failed attempts.** None recorded.

**Test.** The simulator's `routing::streams_survive_when_their_entry_region_is_partitioned_from_the_others` fails without the fix.

**Rerun.** That test loses no stream in 80 networks of 6 to 15 relays.

**Cost.** When a whole region fails, a session without a circuit runs one more build at a time, and its client may dial a distant entry.
