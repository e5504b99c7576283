# failover-105: a proxy that closes its tunnels resets streams if a relay is unreachable

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** At an RTT of 200 ms, up to 4 of 24 streams were reset.

**Cause.** Two closed links look like a restart of all relays, after which dials are 3 s apart. If the first went to the dead relay, the connector's hold ended before the second had led to a circuit.

**Fix.** That interval is shorter by the ten round trips of a dial and a build, and the second dial goes to a relay whose link has just closed.

**Test.** `failure::roaming::a_stream_survives_a_proxy_that_closes_its_tunnels_beside_dead_relays` fails without the fix.

**Rerun.** The tester's script, twice: 0 of 24 reset, and all resume within 2.8 s.

**Cost.** After a restart of all relays, distant clients start their second dial sooner. That was not measured.
