# failover-118: streams are reset if a region hangs and the other has dead relays

Status: fixed

Found by a model tester of the fix for [failover-109](failover-109.md).

**How it showed.** Two of a far region's seven relays had been cut off for 32 s, and the near region hung. In four runs, 1 to 21 of 80 streams were reset, and in four runs before that fix 0 to 8. cdf109b reset 10 in one run. None was without the dead relays.

**Cause.** Redials of the silent entries took two or three of a client's four dials. If the others went to dead relays, no dial was replaced before the connector's deadline. A client that did connect then built through the hung region, which ranked no worse than one with a single dead relay.

**Fix.**

- While a client with streams has no good entry, and for 4.5 s of a link's silence, up to six overdue dials do not count against the limit. Each goes to the region with the fewest pending dials (client/entries/dialing.rs).
- If several relays of a region are late and none answers, while another region does, urgent builds treat that region and the relays with late dials as failed (client/planning.rs).

**Failed attempts.** Ranking regions by their pending dials alone still reset 0 to 17 streams in seven runs. More dials alone left 2 to 4 resets in 100 simulated runs.

**Test.** The simulator's `failure::roaming::a_stream_survives_a_region_that_hangs_beside_dead_relays_of_the_other` fails without the fix.

**Rerun.** The tester's script reset none of 80 streams in seven runs, against 0 to 17 in four runs without the fix. Two further runs shared their CPUs with five or more other networks, and reset 1 and 30.

**Cost.** If all relays or the client's own network stall for 2 to 4 s, a client starts up to ten dials instead of four.
