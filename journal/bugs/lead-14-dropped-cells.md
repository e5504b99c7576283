# lead-14-dropped-cells: several dropped last cells of a lane are not reported as tampering

Status: fixed

**Found by.** A model that read the code. The simulator confirmed it.

**Symptom.** With the last three cells of a lane dropped, the circuit ended as `timeout` instead of `integrity_failure`. No wrong byte was delivered.

**Cause.** A chunk is checked when it is complete, and a probe supplied only one more cell.

**Fix.** A stalled paced lane, and an interactive one that has been suspect for 0.5 s, send up to 15 cells, which are empty if there is no data. Padding ahead of the data starved backlogged circuits. With this and the memory fixes, one seed of `keystrokes_beside_transfers_leave_two_degraded_paths` left a lossy relay after 13 s instead of 12. Its third circuit shared that relay, and its late replies were taken for losses of the access link. They no longer count while a disjoint circuit exists.

**Test.** `several_dropped_last_cells_of_a_lane_end_the_circuit` failed before the fix.

**Rerun.** There is no script.

**Cost.** Up to 3.5 KiB per stall or suspicion. Earlier nodes accept empty bodies.
