# history-3: a connector never leaves isolated relays

Status: fixed

Found by a model tester on real processes. With `relay_count` 1 or 2, the connector's relays lost the other relays. All streams were reset, and none opened again.

**Cause.** The choice of relays ignored their reports. The report of a shortage would not have sufficed either: a relay withholds it from a connector that has more links.

**Fix.** A relay that reaches too few others for a path sends its connectors `unreachable_relays`. They then attach to others, and keep the link to learn when that ends. Older connectors ignore the field.

**Test.** `failure::evidence::a_connector_leaves_relays_that_are_cut_off_from_the_others` in the simulator.
