# failover-118: streams are reset if a region hangs and the other has dead relays

Status: open

Found by a model tester of the fix for [failover-109](bug-failover-109.md).

**How it showed.** Two of a far region's seven relays had been cut off for 32 s, and the near region hung. In four runs, 1 to 21 of 80 streams were reset, and in four runs before that fix 0 to 8. cdf109b reset 10 in one run. None was without the dead relays.

**Cause,** from logs and reading. Redials of the silent entries take two or three of a client's four dials. If the others go to dead relays, no dial is replaced before the connector's deadline.

**Failed attempts.** Ranking regions by their number of pending dials still reset 0 to 17 streams in seven runs. Keeping redials out of the limit was not tried. The earlier fix stays: its own case failed in every run, and although it probably makes this one worse, the runs vary too much to show that.

**Test.** The simulator's `failure::roaming::known_issues::a_stream_survives_a_region_that_hangs_beside_dead_relays_of_the_other` is an expected failure.
