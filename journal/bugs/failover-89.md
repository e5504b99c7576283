# failover-89: an idle client that misses a connector's restart loses its next stream

Status: fixed

**Found by** a model tester of core. An idle client changed its address, and both connectors restarted in turn. Its next stream failed although both were ready.

**Cause.** The teardowns went to the old address, and an idle link has a heartbeat only every 25 s. The `Open` left on the dead link, and a restarted connector cannot say that it never arrived.

**Fix.** An `Open` waits for a probe's answer if the connector has not answered for 5 s and two round trips (client/opens.rs). It still outlasts an outage that the probe meets. A restart within those 5 s is [K4](K4.md).

**Test.** The simulator's `routing::an_idle_client_with_a_new_address_reaches_a_connector_that_has_restarted` fails without the fix.

**Rerun.** The tester's `open_after_missed_restart.sh`: 4 of 4 streams failed before the fix, and none after it.

**Cost.** One more round trip for the first open on a session that has been idle for 5 s.
