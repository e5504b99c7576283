# Quiet links, and circuits built ahead

**Decision: a session that has been unused for 28 s, and has a subflow around any relay or region, has a heartbeat of 2 s (2.5 s before [history-10](bugs/history-10.md))
instead of 1 s. A heartbeat of 25 s saved four times the packets, and lost because it broke the 5 s promise. On links of 200 ms
or more, the client keeps a circuit to the four likeliest sites.**

## Idle links

A heartbeat is three packets and 232 bytes, and any open stream asked for one each second. That was 1 MB an hour on a metered
link. In a run with 40,000 clients, heartbeats and probes used two thirds of the packet rate of the relays' hosts.

| Option | Verdict |
|---|---|
| 25 s for every idle session | Not built. If all of its relays share a region, nobody could tell the client of that region's failure |
| Entry relays watch each other for the client | Not built. It needs further links with server heartbeats, and the connector already knows |
| TCP keepalives | Not built. They do not find a hung process, and proxies do not count them |
| Slower heartbeats for sessions in use too, since late replies find a failure | Built and removed. In the simulator, a stream on a full 128 kbit/s link resumed after 5.1 s, and a download stayed on a lossy relay |
| 25 s if no relay or region is on all subflows, since the connector then reports any such failure | Built and removed. See below |
| **As slow as a report within 5 s allows: 4.2 s less the link's timeout** | Chosen |

Real processes and OpenSSH on an emulated hotel link, 100 s after 30 s without a key, one run each:

| Network and heartbeat | kB an hour | Packets a second | Wakeups a second |
|---|---|---|---|
| One region, 1 s | 1,040 | 3.4 | 6.4 |
| One region, 2.5 s | 647 | 1.9 | 4.8 |
| Three regions, 1 s | 1,267 | 3.8 | 7.0 |
| Three regions, 25 s | 327 | 0.85 | 2.7 |

In the simulator, which has no endorsements, three regions take 2,794 bytes in 25 s with the heartbeat of 2.5 s, and 942 with that of 25 s.
Over 18 seeds each, a hung entry relay or region is reported and resumed within 3.2 s. A cut link or client and the loss of all relays
are reported within 4.7 s, and with two relays left the client resets within 4.5 s.

### The heartbeat of 25 s

The commit "Quiet the links of idle sessions, build ahead on long links, and probe silent links" has it. It reported the failure of any
relay, or of one or two regions, within 4.2 s. A model tester then ran the failures that leave the connector no subflow to report over:

| Failure | Result |
|---|---|
| Only the link to the entry relay is cut | Reported after 19 s |
| All relays are cut off | Reported after 14 s |
| All but two are | Reset after 4.3 to 17.4 s |
| The client's address changes, and the service writes | The data waits 11 s, and up to 27 s |

It needs a weaker promise for idle streams. One part of it stays: the connector tells an unused session about a lost standby. Without that,
a standby whose entry relay hangs counts as working for up to 27 s, and a second failure in that time leaves no time to build.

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

## Present figures, and what stands in the way

Real processes on an emulated link, one run each on a busy host. The round trips are on a ship's link without loss, and the bytes are OpenSSH's on a hotel link.

| Case | Now | Target | What it consists of |
|---|---|---|---|
| First byte from a site that was built ahead | 3.06 to 3.09 round trips | 3.2 | The probe, the open and the request. A site beyond the four likeliest still needs four hops |
| From a site that has answered within 5 s | 2.02 to 2.04 | 2.2 | The open and the request. After 5 s it is as in the first row, which **misses** 2.2 |
| From the client's start | **8.12 to 8.18** | 7.2 | TCP, TLS, four hops, the open and the request. Through a forward, whose request travels with the open, it is 7.11 to 7.14 |
| An idle session | **579 kB an hour** | 80 | 1.8 packets a second, and no silence longer than 2.4 s |
| A key | **803 and 813 bytes**, 3.9 packets | 450 | Two cells of 256 bytes with their headers are 672, and two TCP acknowledgements about 104 |

- **80 kB an hour contradicts the 5 s promise.** A heartbeat is 232 bytes, so 80 kB allow one in 10.4 s and nothing else. The promise needs one in 2.5 s, which is 334 kB.
  Each other link takes 33 kB, and the endorsement that an open stream renews every 10 to 30 s is most of the rest.
- **2.2 round trips after 5 s.** Sending the `Open` at once and holding only its data gave under 2.3 in the simulator, and is not in the product.
  An expired endorsement would still cost that round trip.
- **7.2 round trips** needs one of the eight to go. Each is a rule: one relay at a time, no SOCKS5 success before the service accepts, and no `Open` in a handshake that the
  last relay could replay. TCP Fast Open was not tried.
- **450 bytes** are less than the two cells alone. A cell of 128 bytes would give about 550 ([cell-format.md](cell-format.md)).
