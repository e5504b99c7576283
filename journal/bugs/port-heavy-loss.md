# port-heavy-loss: a site stayed slow after heavy loss had ended

Status: fixed in the simulator, and not rerun on real processes

**Found by** a model tester of [the port's cap](../port-competition.md), which caused it. After 15 s of 25% random loss, a site stayed at 3 to 25% of its link for 25 to 30 s.

**Cause** (read). Loss above 8% counted as a policer's, so each burst lowered the cap.

**Fix.** A policer's delivered rate does not fall with the cap. If such loss lasts until that rate has halved, the port sets no cap for 15 s.
Counting three failed caps instead left a policer of 2 Mbit/s uncapped, with 22% of its packets dropped.

**Test.** `link::rate::port_loss::tests::heavy_random_loss_does_not_lower_the_cap_without_end`.
