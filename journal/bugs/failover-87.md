# failover-87: a client that closes an unused link looks dead to its connector

Status: fixed

**Found by** a model developer in the simulator, in 1 of 2,000 runs with two failed relays. Both entries hung for 3 s at an RTT of 300 ms, and the connector reset the stream while the client was building.

**Cause.** The client dropped a build and closed its link as idle. The `Destroy` had not left, so the relay ended the circuit as `ClientLinkLost`, which is evidence of a client's death.

**Fix.** A relay ends the circuits of such a link as `Finished` (relay/neighbors.rs).

**Test.** The simulator's `failure::roaming::a_circuit_on_a_link_that_its_client_closes_as_idle_ends_as_finished` fails without the fix.

**Rerun.** That run passes. On real processes, with a script written from this description, both entries of a client hung for 3 s at an RTT of 300 ms 29 times, and no stream was reset. That is too few to show a race of 1 in 2,000, and the script was not run without the fix.

**Cost.** None known.
