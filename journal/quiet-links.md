# Quiet links, and circuits built ahead

**Decision: a session that has been unused for 28 s, and has a subflow around any relay or region, needs no heartbeat of its
own. Its connector reports the break. On links of 200 ms or more, the client keeps a circuit to the four likeliest sites.**

## Idle links

A heartbeat is three packets and 232 bytes, and any open stream asked for one each second. That was 1 MB an hour on a metered
link. In a run with 40,000 clients, heartbeats and probes used two thirds of the packet rate of the relays' hosts.

| Option | Verdict |
|---|---|
| 25 s for every idle session | Not built. If all of its relays share a region, nobody could tell the client of that region's failure |
| Entry relays watch each other for the client | Not built. It needs further links with server heartbeats, and the connector already knows |
| TCP keepalives | Not built. They do not find a hung process, and proxies do not count them |
| Slower heartbeats for sessions in use too, since late replies find a failure | Built and removed. In the simulator, a stream on a full 128 kbit/s link resumed after 5.1 s, and a download stayed on a lossy relay |
| **25 s if no relay or region is on all subflows. In a network of one region, as slow as a report in 5 s allows** | Chosen |

**Wrong guess: the standbys need no watching.** If the entry relay of the only subflow outside the home region hangs, only the
connector learns it. The region's failure 5 s later was then reported after up to 27 s. The connector now tells an unused session
about a lost standby, which costs one cell each way.

The price is that an outage of the client itself is reported after up to 30 s if its streams are quiet, and a shorter one not at all.
Data from the service waits that long after the client's address has changed. A lease of 5 s keeps the 1 s heartbeat.

Simulator, 16 seeds each, one idle stream. It has no endorsements. Times are the longest, at either end.

| Network | Bytes in 25 s | The entry hangs: resumed, s | The home region hangs: reported, s |
|---|---|---|---|
| One region, RTT 700 ms | 2,892 | 2.9 | 4.4 |
| Three regions | 942 | 3.0 | 2.9, and 3.9 with the site |
| Eight regions | 942 | | 3.0 |

Real processes and OpenSSH on an emulated hotel link, 100 s after 30 s without a key, one run each, before and after:

| Network | kB an hour | Packets a second | Wakeups a second |
|---|---|---|---|
| One region | 1,040, 647 | 3.4, 1.9 | 6.4, 4.8 |
| Three regions | 1,267, 327 | 3.8, 0.85 | 7.0, 2.7 |

## Building ahead

A first stream to a site took six round trips through SOCKS5: four hops, the open and the request.

| Option | Round trips | Verdict |
|---|---|---|
| A spare circuit of three hops | 3 or 4 | Not built. Its last relay reaches only the sites near it, and the client needs a query to know which |
| A spare of two hops | 4 or 5 | Not built. It serves any site, but saves one round trip unless old statuses are trusted |
| The `Open` in the connector's handshake | One fewer, also from the start | Not built. The last relay could replay it, which opens a connection and writes the access record in the user's name |
| **Whole circuits to the likeliest sites, on long links** | 3.1, and still 6.1 for any other site | Chosen |

One of the three is the probe that precedes an `Open` on a session that has been idle for 5 s. Below 200 ms a build takes under
0.8 s, and nothing is built ahead, so that most clients add no circuit. One on a long link adds up to three to its two or three.

## Not reached

- **80 kB an hour.** Three links at 25 s are 100 kB, and the endorsement that an open stream renews every 10 to 30 s is about as much again.
- **7.2 round trips from the start.** It is 8.1: TCP, TLS, four hops, the open and the request.
- **450 bytes a key.** Two cells of 256 bytes and their headers are 672.
