# shared-outage-close: a restart of the relays' load balancer resets streams

Status: fixed

**Found by** a model tester on real processes, in 3 of 15 rounds. One HAProxy in front of all relays was stopped for 6 to 12 s. Clients reset streams as `connector_closed` 0.5 to 1.4 s after its return.

**Cause.** Every relay had seen the connector close its link. A client that returned before the connector found that close over 4.1 s old, so the reset was due at once, while the connector waited for its next dial.
The row for too few relays already counted from the end of the client's own outage.

**Fix.** So does the row for a closed connector. A stall of the client does not move it, because a stall closes nobody's links.

| Not built | Reason |
|---|---|
| A relay counts no close while it has lost its other links too | Relays may reach each other past the balancer |

**Cost.** A client that returns from an outage resets a killed connector's streams 4.1 s later, instead of at once. A model tester showed that one whose links drop every 3 s does not reset them while that lasts.
Counting only from its first return would lose the streams when a balancer restarts twice, and the connector has no dial in between.

**Test.** `failure::evidence::streams_survive_closed_links_at_both_their_ends` in the simulator.
