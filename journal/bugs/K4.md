# K4: opens that race a connector's death fail as `site_offline`

Status: fixed, except for an open whose data has left, which is a limit

**Found by** a model-run load test (docs/performance/network.md). 11 and 3 opens failed when a connector was killed. The promise sends new streams to a replica.

**Cause.** The promise was one connection for each stream. Once an `Open` had left, the service might have accepted it, so it could not be repeated. Holding `Open`s while a session is in doubt ([failover-7](failover-7.md), [failover-89](failover-89.md)) only narrowed that window. The driver also renamed the connector's loss to `site_offline`.

**Fix.** The promise is now about bytes. An `Open` that no data has followed is withdrawn and repeated, so a service may see an empty connection first. That covers every open through SOCKS5 or CONNECT whose application waits for the reply, and protocols in which the service speaks first.

| Observation in an interrupted session | Such an open |
|---|---|
| Relays have lost the connector, and have a replica | Goes to the replica at once |
| A replica is attached, and the session has not resumed although relays have answered for 4.5 s | Goes to the replica |
| The connector has restarted, or the session is reset | Starts again |
| None of these | Times out after about 2 minutes, like a SYN, and not with the lease |

Withdrawing at every interruption was rejected: a relay's failure would then rebuild sessions that resume within a round trip, and connect their services twice.

**Limit.** An open whose data has left, as through a forward, is reset with the session and its real reason. The client sees the same if the connector died before it read that data or after the service did. Sending data only after the service has accepted would cost every request a round trip.

**Test.** The simulator's `endpoints::repeated_opens`, which crashes, pauses and cuts off a connector under 64 opens at every stage. The simulator fails a run in which a withdrawn attempt delivers a byte. `endpoints::duplicates` and `routing::known_issues` show the limit.

**Cost.** An empty connection at the service for each withdrawn open that had arrived.
