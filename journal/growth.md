# What grows faster than the network

**Decision.** Paths stay on a mesh, which is full within a region and has six peers in each other region, and a relay
takes its gossip from its ring successor and three relays chosen by hash. At 250 relays that cut a relay's links from
146 to 111, against a weak preference for the mesh, and its idle gossip from 12.5 to 6.2 kB/s. At 1,000 relays they are
138 links and 25 kB/s. The price is 3% of path RTT, and gossip that still grows with the network.
`scenarios/growth.toml` has replaced `scripts/growth`.

The design must have room for 1,000 relays and 400,000 clients. A cost grows faster than the network if one relay's
share of it rises when relays, sites and clients are added in proportion. `weir-sim growth` and `scripts/growth` were
written to find such costs, and `docs/performance/growth.md` has the current figures.

"Before" is `0958ca1`. "After" is `f1d33f6`, which has all the changes below except the higher cost of a new link.
Links and bytes are separate counters, so each change's gain can be read by itself; CPU time cannot. Options
without a number were rejected by reasoning and not built.

## Circuits linked nearly every pair of relays

An entry relay offered each client a fresh random sample of middle relays, so over many clients it linked to all of
them. Every link that carries a circuit has a heartbeat every 500 ms.

| Simulator, per relay | Before | After |
|---|---|---|
| 60 relays, 4,000 clients: links, mean (maximum) | 60 (66) | 58 (65) |
| 250 relays, 10,000 clients: links | 154 (196) | 105 (151) |
| The same: heartbeat bytes/s received | 9,008 | 6,408 |
| The same: mean RTT from entry to connector | 73 ms | 74 ms |

Only 40 clients per relay had made 154 links of 249 possible, and more clients would have made more.

| Option | Why not, or why |
|---|---|
| Slow the heartbeats of links with few circuits | The 5 s deadline holds for every circuit |
| A fixed set of middle relays for each entry relay | Bounds the first hop only. Every middle relay still links to every last relay |
| Join relays of equal index in each region | One new relay shifts every index, and so most links |
| **A full mesh within a region, and six peers in each other region by position on a hash ring** | Chosen |

No design has a constant degree: if any entry reaches any last relay in two hops, a relay needs about √N links. This one
has about N/R + 7R for R regions, which is of that order while there are about √N regions. With one region it is still a
full mesh; splitting a large region into groups would fix that, and is not built.

Offering only peers is not enough, because a client picks from all the statuses that it holds, including those that
another entry relay offered. So path selection charges for a hop outside the mesh.

The first charge was 8 ms, so that overload and real shortcuts could still open links. With 10,000 clients that looked
bounded, and the largest run was started. It was not: exceptions accumulate with the number of clients. The simulated
regions have detours that save about 10 ms, and a standby pays 1 s for a shared region, so it took a middle relay from
a third region at any price below that. `d1ba95d` raises the charge to 2 s.

| Links per relay, mean (maximum) | 8 ms | 2 s |
|---|---|---|
| 250 relays, 10,000 streams | 105 (151) | Not run |
| 250 relays, 50,000 streams | 146 (199) | 111 (159) |
| The same: heartbeat bytes/s received | 9,351 | 7,088 |
| The same: mean RTT from entry to connector | 74 ms | 76 ms |
| 1,000 relays, 40,000 streams | Not run | 138 (236) |
| 1,000 relays, 200,000 streams | 284 (557) | Not run |

The second column also has an hour of unrelated changes to the client. The price is that a large network forgoes
detours, 3% of the RTT here. With up to six relays per region every pair is adjacent, so the target network's paths are
unchanged.

While streams opened, gossip rose to 73 kB/s at 1,000 relays and 13 kB/s at 250, but not at 60, and only to 2.8 kB/s
at 250 with the 2 s charge. It follows the number of links. The likely cause is that each link's credit reservation
raises `load_percent` past the 15 points that trigger a new status; that was not traced.

## Every status arrived once for each ring finger

A relay subscribed to the relays 1, 2, 4, ... positions after it: log₂ N copies of N statuses.

| Gossip received by an idle relay, bytes/s | Before | After |
|---|---|---|
| 60 relays | 2,246 | 1,498 |
| 250 relays | 12,488 | 6,245 |
| 1,000 relays | Not run; 10 copies would be 62,500 | 25,011 |

| Option | Why not, or why |
|---|---|
| Four fingers at distances N^(k/4) | The diameter is about 20 at 1,000 relays |
| A de Bruijn graph on ring indexes | Diameter 5, but one new relay changes nearly every subscription |
| **The ring successor, and three relays by rendezvous hashing** | Chosen. The ring guarantees connectivity, and the hash is stable across restarts. Those were the two objections to random peers in `directory-distribution.md` |
| Flood only the statuses of relays that have connectors | This was the first plan. But sites grow with the network, and 300 connectors have 900 attachments, so a large share of the statuses would still flood |
| Fetch a site's statuses on demand | The only option that is constant per relay. It adds a wide-area round trip and a failure mode to a first connection, and a relay with 400 clients wants most sites anyway |

**So this is still linear per relay, and quadratic in total.** It is 0.2 Mbit/s per relay at 1,000 relays, and would
need the last option at about ten times that size. Load changes add to it: a relay may sign a new status every 3 s, and
if all 1,000 did so at all times the rate would be 15 times higher. The simulator's relays have steady loads.

## A relay dialed every relay that was down

To measure a region, a relay tried its members in turn until one answered, and kept dialing each that had failed. So
relays that started before the others linked to all of them, for 300 s. That explains the 38 to 64 links at 60 relays
that `directory-distribution.md` could not. Now a relay tries three per region and eight for its random subscriptions.
Only the walk along the ring is unbounded, at one relay per failure, so that a few running relays find each other.
At the target size three of a region's five relays is little gain: real relays that start in turn still have 45 links.

## Scans

These were found by reading. None stood out in a profile at 60 relays, where the largest, `select_for_client`, was 1.1%
of the simulator's time.

| Scan | Now |
|---|---|
| Each tick built a gossip for every link, under the statuses' lock | One comparison per link, and one lock per tick |
| Each tick looked up every neighbor in the directory, for the relay's own status | Once a second, or when a connector or the drain flag changes |
| Each push and each client query scanned all statuses, and a query shuffled them | A log of changes, and an index from connector to relays |
| Each second rebuilt the ring of all relays | Once per directory version |
| Each link's delta scanned the whole directory | The last delta is kept |
| A client scans all relays for each dial | Left. It is on the client's own CPU. All of `Client::advance` and all name comparisons together were 15% of the profile at 1,000 relays |
| A status has an RTT for each region, and a client measures each region | Left. Both grow with the regions, which geography bounds |
| An answer to a client lists every connector of the site | Left. A session is pinned to its connector, so a sample needs the query to name it. It matters above about 20 connectors at one site |

## 600 real relays

The only run had four cores. At 0.6% of a core each, 600 idle relays saturate them, so
239 relays gave no samples and the controller did not answer. It says nothing about a healthy network. Since idle CPU
was already 0.57% with 24 relays, it is mostly a fixed cost: the 100 ms tick and the metrics scrape are the candidates.

## The simulator at this size

Three things kept it from starting at all: host lookups and name generation scanned all hosts, the conservation check
visited every link after every step, and each stream had a 16 KiB histogram.

After that a client with a stream costs 10 to 13 ms and about 100 KB. About 45% of the time is X25519 and Ed25519: eight
handshakes, and about 46 status signatures. The guess that link-time optimization would take off 30% was wrong; it gave
43 s against 40 s. 400,000 such clients would need about 50 GB and 100 minutes, so half of the clients in the largest
run only keep their link.

## Status gossip with health reports

Left linear: 26 kB/s, or 0.2 Mbit/s, for each of 1,000 relays. Health could have made it a storm, since one degraded relay changes
the status of each neighbor. Statuses that a change causes are therefore rationed by the size of the network, to about 33 a second
of each kind. [Measurements](#health-reports) are below.

## Five times the load

One run each. Real processes ran on a quiet 32-vCPU virtual AMD EPYC Zen 3, without LTO, at the commit "Sweep a relay's links and circuits in bounded rounds".
[The figures](#five-times-the-target-load) are below.

- **A relay's share misses by a quarter or more.** Four full cores forward 0.98 Gbit per CPU-second and two 1.31, against 1.77 for one worker at 1.6 Gbit/s.
  Each worker has its own links, so more workers make smaller writes. The profile is flat: 54% kernel, 7.7% of the whole in wakeups, and no function of Weir above 3.5%.
  The default of half the CPUs leaves 30% of a four-core relay's throughput unused. Idle workers now share a thread, so one for each CPU is the default to try.
- **A crash of 100,000 circuits meets its deadlines, and the rebuilds then overload the machine.** Keystroke p99 was 2.4 s on all paths, with the generator
  0.74 s late. The run cannot tell the relays' part of that from the clients'.
- **1,020 relays do not start on 32 vCPUs.** Two attempts kept every CPU busy until their timeouts of 200 and 70 s. The suspected cause is that each relay walks the ring past
  those that have not started, and then redials all of them each second. That was not confirmed: the one profile came too late.
- **In the simulator, 40,291 of 200,000 streams never opened.** It has one service for each site, and the excess of the two busiest sites over the default
  `max_streams` of two connectors is 40,500 by calculation. The reasons of the refusals were not recorded.

### The same with each role's CPU time

One run each on the quiet Zen 3, at the commit "Mark a saturated relay as congested from rounds of 1 ms". A relay now has a worker for each CPU by default.

- **A relay's share is limited by its CPUs, and the test by the machine.** At 3.38 Gbit/s the busiest relay used 3.8 of its 4 CPUs, at 0.89 Gbit per CPU-second, so 5 Gbit/s
  would need 5.6. Connectors took 6.8 CPUs and clients 7.9, the machine was 8% idle with 54 runnable threads, and the generator was 18 ms late. The roofline on four full cores is
  17 Gbit/s, for a forwarder that needs no acknowledgements and has no state for each circuit. The run had 5,032 errors, whose causes were not kept. They may be opens that the
  [throttle](fair-admission.md#the-mark-that-stayed) refused. The earlier run's count is unknown. A repeat at 041b6b7d carried 3.6 Gbit/s, and all of its 3,734 errors were `open: busy`.
- **Wrong guess: the rebuilds after a crash delay keystrokes at the relays.** 100 typists in a process of their own had a p99 of 61 ms during the fault and 16 ms from 3 s after it.
  The others had 2.7 s. Their ten processes each run 1,000 clients on one thread, and were 80 to 100% busy for 15 s. No relay used more than 2.6 CPUs. So the 2.4 s above belong to the test.

## Figures of earlier versions

These were the manual's page until they were older than the code.

### Simulator

```sh
cargo run --release -p weir-sim -- growth --relays 1000 --clients 400000 --active-percent 50
```

There are 12 regions, 20 to 170 ms apart, and 9 sites with two connectors each for every 60 relays. Every client keeps
a link to a relay. An active one also has a second link, an active and a standby circuit, and one open stream that has
echoed 100 bytes; one stream in 100 sends a keystroke a second. There is no bulk traffic.

Handshakes, signatures and the checks of bytes and reports are all on. Credit and memory are checked after one step in
1,000. Late and lost streams are counted and do not end the run.

Figures are per relay: the mean, with the maximum in parentheses. Bytes are received plaintext. Each column is one run.

| Relays | 60 | 250 | 1,000 |
|---|---|---|---|
| Clients, of which half are active | 40,000 | 100,000 | 400,000 |
| Idle: links to relays and connectors | 30 (52) | 31 (77) | 31 (92) |
| Idle: gossip, kB/s | 1.5 | 6.2 | 25.0 |
| Idle: heartbeats on those links, kB/s | 0.29 | 0.30 | 0.30 |
| Loaded: circuits | 2,000 (4,791) | 1,200 (3,744) | 1,200 (4,080) |
| Loaded: links to relays and connectors † | 62 (71) | 146 (199) | 284 (557) |
| Loaded: heartbeats on those links, kB/s † | 4.0 (4.6) | 9.4 (12.8) | 18.4 (36.2) |
| Status bytes for one active client's first stream, kB | 11 | 14 | 14 |
| Streams that opened and echoed | All 20,000 | All 50,000 | All 200,000 |
| Crash of the busiest relay: streams interrupted, and lost | 2,287, 0 | 2,084, 0 | 1,999, 0 |
| Its last resumption † | 0.30 s | 0.30 s | 0.30 s |
| A revocation from one relay to all relays and connectors, against a target of 5 s | 0.22 s | 0.31 s | 0.31 s |
| The run's CPU time and memory, on one core of a busy virtual AMD EPYC | 3 min, 2 GiB | 10 min, 6 GiB | 58 min, 28 GiB |

† These runs used the gossip and path selection of `f1d33f6`, whose paths could leave the mesh, and whose idle sessions
all resumed at once. Runs with the present rules give:

| Relays, clients and streams | Loaded: links | Loaded: heartbeats, kB/s | Streams lost | Last resumption |
|---|---|---|---|---|
| 250, 100,000 and 50,000 | 111 (159) | 7.1 (10.2) | 0 of 2,010 | 1.2 s |
| 1,000, 40,000 and 40,000 | 138 (236) | 8.6 (15.2) | Not run | Not run |
| 1,000, 20,000 and 20,000, with two subflows per session | 126 (222) | 7.5 (13.3) | 0 of 170 interrupted | 1.1 s |

With 1,000 relays the mesh allows a mean of at most 180 links, which a unit test checks.

#### Health reports

The same command then adds 300 ms of RTT or 5% loss at the busiest relay, and times how long others take to know. With 1,000 relays and 20,000
streams, in one run:

| | Mean (maximum) |
|---|---|
| Delay is known after | 2.2 s (2.3) |
| Loss is known after | 3.0 s (3.0) |
| Healthy relays blamed | 0 |
| Gossip per relay during those 12 s, kB/s | 12 and 35, against 26 when idle over a whole status period |
| 100 relays crash at once: streams lost, and gossip per relay in kB/s | 0, 58 (122) |

### Real processes

```sh
cargo build --release -p weir -p weir-load
target/release/weir-load scenario scenarios/growth.toml
```

The scenario starts the relays in 12 regions on loopback, with one connector for each site. It measures 45 s of idling
and a revocation, then starts clients and kills the busiest relay. CPU time includes a metrics scrape every 3 s.

The figures are from single runs of wire protocol 1 without LTO on a virtual AMD EPYC: 60 relays on four shared cores with
five clients for each, and 600 on 30 cores. In the second, the clients' generator was up to 7 s late around the crash,
so its delays mean little. Its history check found no violation in 14,479 streams.

| Per relay: mean (maximum) | 60 relays | 600 relays |
|---|---|---|
| Idle: links to relays and connectors | 45 (63) | 54 (124) |
| Idle: descriptors | 61 (79) | 70 (140) |
| Idle: RSS, MiB | 18.6 (19.2) | 26.7 (27.7) |
| Idle: CPU, % of a core | 0.67 (0.84) | 1.14 (1.73) |
| Idle: received gossip and heartbeats with TLS, kB/s | 2.2 (2.6) | 13.9 (15.3) |
| From `weir admin revoke` to the last node | 0.23 s | 0.75 s |
| Crash: streams interrupted, and lost | 37, 0 | 545, 0 |
| Its last resumption | 0.98 s | 1.9 s |

Idle links are more than in the simulator because the relays start in turn. A relay links to the peers that it tried
while they were down, until those links have been unused for 300 s.

### Five times the target load

One run each. The scenarios ran on a quiet 32-vCPU virtual AMD EPYC Zen 3, built without LTO.

| Case | Target | Measured |
|---|---|---|
| `relay-share.toml`: 165,000 circuits, four workers on four CPUs | 5 Gbit/s of the mix, added keystroke p99 10 ms | **Missed:** 3.75 Gbit/s and 38 ms. RSS is 332 MiB |
| The same with two workers, the default | | **Missed:** 2.6 Gbit/s and 31 ms |
| `relay-crash.toml`: 100,000 circuits | All reported and resumed within 5 s | 50,240 streams reported within 0.61 s and resumed within 1.5 s, none lost. The rebuilds then delay keystrokes by 2.4 s at p99 |
| `growth.toml --variant 1020,some` | 1,000 relays as processes | **Missed:** they do not start within 200 s |
| `weir-sim growth --relays 60 --clients 200000` | 200,000 clients and nine sites | **Missed:** 159,709 streams open. The busiest relay has 71,348 circuits, and its crash interrupts 16,653 streams for at most 1.1 s. A revocation takes 0.21 s. The run needs 28 GiB and over an hour |
