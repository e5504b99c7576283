# links-1: a full queue at a site took it offline

Status: fixed

**Found by** a model tester. One plain upload filled a queue of 3 s on a site's uplink. The connector lost all its links, 61 of 72 new
streams were refused as `site_offline`, and open ones ended with their lease. Plain TCP lost nothing.

**Cause.** A link between a relay and a connector closed at its first silence, and a new link had 1.7 s for its first pong.

**Fix.** [A connector's silent link stays](../silent-connectors.md) for 20 s with its circuits, and is used again when it answers.

**Tests.** In the simulator, `failure::silence::a_site_behind_a_queue_of_seconds_stays_reachable` and
`a_silent_connector_is_reported_keeps_its_circuits_and_refuses_no_open`.
