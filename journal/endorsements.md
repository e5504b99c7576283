# Proving that a connector is not revoked

A thief with a connector's keys and a client's relays can withhold the directory that revokes it ([X24](bugs/X24.md)). Only a controller can say that nothing is being withheld, and the network must run without one. The rates below are computed for 40,000 clients in use, not measured.

| Option | Exposure | Requests to controllers | First stream of a new use |
|---|---|---|---|
| Each client polls every 4.5 minutes (before) | 5 minutes | 148 a second | Reaches the thief |
| Each client polls within the promised 5 s | 5 s | 8,000 a second, or 40,000 standing connections | Waits for a controller |
| A staple in the handshake only | Unbounded for a session that stays open | 6 a second, from 18 connectors | Safe |
| A staple of 5 s, renewed in each session | 5 s | The same, until one is 2 s late. Then 40,000 at once | Safe |
| **A staple of 20 to 40 s, renewed on request** | 40 s | 6 a second | Safe |

## Details that the obvious design gets wrong

- **Time.** A client's clock may be wrong, and the relays' is the attacker's. A client uses its own clock, and corrects it by each answer of a controller. A wrong clock makes honest endorsements look old or early, so it causes one check and is then corrected.
- **Backing off.** Doubling the interval while checks find nothing would let the thief stop stapling before the revocation, and so get 5 minutes again. The controller assigns the interval instead: 30 s, and longer only as far as 150 checks a second require. Only failures to reach a controller back off, and relays cannot cause those.
- **Storms.** A site's endorsements all end at once. Each client draws its lifetime, which spreads 40,000 first checks over 20 s.
- **Pushing.** A connector that pushed endorsements would wake idle and sleeping clients. A client asks, and only for a session with streams: one cell each way every 7 to 30 s. The first stream after an idle time waits one round trip, which its probe already took.
- **Slow links.** A check returns the directory only if its connectors or signing key differ, so a large update of services still comes paced from a relay.
- **A replica without its database** endorses nobody, since another may have revoked the connector.

## Cost

103 bytes in each connector handshake, and one signature check at the client for each new endorsement. A connector's signatures are made by the controller, once for all its clients. If both the endorsements and a client's path to the controllers are silent, the first stream of a process waits 3 s, and so does one after each retry delay of 8 s to 5 minutes in which the client was idle.
