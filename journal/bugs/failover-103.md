# failover-103: streams are reset if a region hangs just after a client's outage

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** 4 of 24 streams were reset when one of two regions hung 2 to 7 s after their network had returned.

**Cause.** A dial that had waited out the outage counted as an overload. For up to 12 s the client kept one entry, built no standby and delayed its dials. All four concurrent dials could also go to the hung region.

**Fix.** A dial that began while all links were silent, or before a sleep ended, is no measure of load. A region with two pending dials is dialed last.

**Test.** `failure::roaming::a_stream_survives_a_region_that_hangs_just_after_an_outage` fails without the fix. It has 12 relays.

**Remainder.** With 8 relays, data resumed after more than 5 s in 20 of 200 seeds. Every path outside the hung region shared a relay with the late circuits, so builds preferred that region. The fix of [failover-118](failover-118.md) avoids it, and `failure::roaming::data_resumes_within_5_seconds_if_half_of_8_relays_hang_just_after_an_outage` fails without that fix.

**Rerun.** The tester's script: 0 of 24 reset. Without a new address, 2 of 6 runs lost a stream to builds through the hung region, which is failover-110.

**Cost.** After a region's failure, a client learns of an overload only from refusals, builds and later dials.
