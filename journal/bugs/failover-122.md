# failover-122: a client on a long path does not leave a region that refuses its dials

Status: fixed

Found by a model developer, in the simulator.

**How it showed.** On real processes at an RTT of 300 ms, all seven relays of the nearest region were killed. In three runs, 27 of 120 streams had not resumed 13 s later, although another region worked.

**Cause.** Only its backoff, of at most 2 s, kept a relay from being chosen again. Seven refusals took longer, so a relay of the nearest region was always due.

**Fix.** Once two relays of a region have refused dials within 10 s and none there answers, the dial after a refusal starts at once and prefers another region (client/entries/dialing.rs). If that one hangs, the next may return, since the region may have restarted.

**Failed attempts.** Counting dials that time out shifted the redials during a long outage, and lost a stream in `a_stream_on_a_long_path_survives_an_outage_of_nearly_the_roaming_timeout`.

**Test.** The simulator's `failure::roaming::a_client_on_a_long_path_leaves_a_region_that_refuses_dials` fails without the fix.

**Rerun.** In five runs, all 180 streams resumed within 3.6 s. In two further runs that shared their CPUs with five or more other networks, every stream was late.

**What remained.** After several closed links, a client spaces its dials by up to 3 s. If those to the next region meet relays that are cut off, a stream can be reset. At an RTT of 600 ms, data resumes after 5.7 s. `failure::roaming::a_stream_survives_a_region_that_crashes_beside_dead_relays_of_the_other` was an expected failure.

**Cost.** After a restart of its region, or a short outage in which dials fail at once, a client may use a farther entry until its next review.

**With [leases](../leases.md).** Dials that meet dead relays delay a stream and no longer reset it, and the test passes on all 100 seeds. The delay at an RTT of 600 ms is that of [failover-68](failover-68.md).

**With the [order of dials](../health-table.md).** Regions take turns whatever ends a dial, which replaces the rule for refusals and the spacing after closed links. `recovery::a_client_leaves_a_region_that_crashes_beside_dead_relays_of_the_other` bounds the delay.
