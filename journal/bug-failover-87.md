# failover-87: a client that closes an unused link looks dead to its connector

Status: fixed

**Found by** a model developer in the simulator, in 1 of 2,000 runs with two failed relays. Both entries hung for 3 s at an RTT of 300 ms, and the connector reset the stream while the client was building.

**Cause.** The client dropped a build and closed its link as idle. The `Destroy` had not left, so the relay ended the circuit as `ClientLinkLost`, which is evidence of a client's death.

**Fix.** A relay ends the circuits of such a link as `Finished` (relay/neighbors.rs).

**Test.** The simulator's `failure::roaming::a_circuit_on_a_link_that_its_client_closes_as_idle_ends_as_finished` fails without the fix.

**Rerun.** That run passes. It was not tried on real processes.

**Cost.** None known.
