# forgotten-isolation: a connector stays with a relay that is cut off from all others

Status: fixed

**Found by** the simulator's fresh seed 2000930018932. A connector with `relay_count = 1` returned from an outage during a partition, closed its links to working relays, and left its site unreachable while the partition lasted.

**Cause.** Its old link revived and delivered the relay's announcement of its isolation. Then a dial to that relay ended, which clears all that a relay without links has announced, and a silent link counts as none.
The connector took the old link back, and a relay announces only changes. A drain and a shortage could be forgotten in the same way.

**Fix.** A link that is taken back sends `GossipRequest`, which relays of the last release answer too.

**Test.** `failure::evidence::a_connector_leaves_a_relay_that_has_announced_its_isolation_on_a_silent_link` in the simulator.
