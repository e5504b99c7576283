# Distributing the directory

**Decision.** Signed deltas with tombstones, polled by relays and connectors, spread by gossip, and asked for by clients. A starting node admits clients only on evidence from a controller, a peer that has caught up, or more than half of the relays. With no controller, 60 relays are back 3.1 s after a full restart, 31 of them too, and 30 stay closed. The last two sections are newer than the rest, and replace it where they differ.

The problem: a revocation must reach 60 relays and every connector within 5 s, 40,000 clients on metered links must learn of new services without polling the controller, and the network must restart with no controller at all. Alternatives were rejected by reasoning unless a number is given. The numbers are from real processes on loopback, in a release build without LTO, on 2 to 4 cores of a busy 32-core machine, so they include no wide-area delay.

## Deltas with tombstones

| Option | Why not, or why |
|---|---|
| Send the whole directory | 40,359 bytes at 1,200 services, so 1.6 GB for each change over 40,000 clients. |
| Keep a log of signed deltas | Every relay must store a history, and a client that was away for longer needs a second mechanism. |
| Compare Merkle trees | Several round trips, each 600 ms on a satellite link. |
| **Stamp each entry with the version that last changed it, and keep removals as tombstones** | Chosen. Any node computes the delta from any older version out of its current copy, in one message. |

The controller signs only a head with two hashes of the merged tables. So a relay can cut a delta that nobody signed, and the receiver still detects an omitted entry. There are two hashes so that clients can verify the directory without receiving the revocations.

With 1,200 services, a running client received 2,533, 2,533 and 3,578 bytes in all for one added service, including TLS and a stream to that service, while the controller was down.

The costs are that applying a delta copies and hashes the whole directory, and that nothing is ever dropped. 1,000 revocations of 28-character names grew a relay's copy from 6,977 to 49,978 bytes, 43 bytes each. Revoking all 40,000 would make it 1.7 MB, so there is no compaction.

## Gossip by ring fingers

Relays and connectors long-poll the controller, and neighbors also tell each other their version; the one that is ahead pushes the delta. Gossip covers a node that cannot reach a controller, and needs a graph that stays connected.

A full mesh is 999 links for each relay at the design's limit. Random peers give a small diameter only with high probability, and change on every restart. Each relay instead links to those 1, 2, 4, ... positions after it by name, and passes over one that is down. That is 6 fingers and at most 6 hops at 60 relays, 10 at 1,000, and it is computed from the directory with no membership protocol. Statuses travel along the same links.

At 60 relays in 12 regions:

| Measure | Result |
|---|---|
| From `weir admin` until the last node has a change, every node polling, 9 changes | 81 to 171 ms |
| The same when only one relay reaches the controller | 107 to 346 ms |
| Links of one relay, 55 s after the start | 38 to 64, median 52 |
| Bytes that an idle relay receives, over 45 s | Median 2.6 kB/s, maximum 2.9 kB/s |

The link count was a surprise: fingers alone would give 12, counting both directions. Each relay also links to one relay of every region to measure its RTT, which gives about 24 more. The rest are probably links dialed while the preferred peer was still starting, which close after 300 s without use; that was not checked. So at this size the graph is nearly a mesh, and the times above say little about the fingers alone.

## Client queries

Pushing each change to clients would wake 40,000 radios for entries that few of them need, and a client enforces nothing, so it can be stale safely. A client asks its entry relay when a link opens, when it builds a circuit with statuses older than 30 s, and when an application names a service that it does not know. The last case makes a new service work at the first attempt. An idle client with a ready circuit received 5 bytes/s over 45 s.

A client whose cache was lost has no relay to ask. The code relied on a renewal to bring a directory, but the controller never sent one, so such a client could not start. A renewal now carries the client's version and returns the delta. That also rescues a laptop whose cached relays have all been replaced.

## The start-up gate

A relay with an old disk must not admit a revoked client, yet waiting for the controller would keep a restarted network down for as long as the controller is. So relays admit each other at once, and admit clients after the best evidence available.

| Evidence | Wait | From process start to `synchronized` |
|---|---|---|
| A controller confirms the version | None | 0.14, 0.14, 0.24 s |
| A peer that has caught up has no newer one | 1 s | 1.07, 1.11, 1.11 s |
| Only peers that are starting too: all 60 restarted, no controller | 3 s | 2.7 to 3.6 s, one run |
| Nobody answers | 15 s | 15.06 s, one run |
| A peer claims a newer version and does not deliver it | 60 s | Not measured |

The last two rows give up safety for availability, since otherwise one lying relay could keep all others closed. The connector checks every client again against its own directory, so a relay that opens too early lets a revoked client build a circuit but reach no service.

## Key retirement

The first test of rotation with real processes found two faults.

- Relays and connectors noticed a new key only at their next renewal check, up to 5 minutes later, and a relay did not renew when refused. A forced retirement in that time would have closed every link between them. They now renew when the directory arrives.
- A retirement closes many links in one tick. In one run a relay then dialed a finger, the new link took the slot of a closed one whose state had not been removed, and the relay panicked. Closed links are now processed before any dial.

Links still close at retirement and at expiry although their nodes have renewed, because a credential is presented only in `Hello`. Streams resume, but a retirement is a reconnection of the whole network. Presenting the renewed credential on the open link would avoid that, and is not built.

## Evidence in place of timers

The gate above let a revoked client reach a service: three of six relays, the connector and the controller came back with old disks while the other three were paused for 6 s. Every row but the first two ended in a timer. Now a timer only delays a decision that evidence has made.

| Question | Option | Why not, or why |
|---|---|---|
| How a relay counts a majority, when it links to few others | Dial all while catching up | Half a million links at 1,000 relays |
| | Put the version in the signed status | A status is gossiped only to nodes that can verify it, and outlives a restart by 150 s |
| | **Pass on a bitmap of the relays whose directories the sender includes** | Chosen. 125 bytes at 1,000 relays, no new link, and valid only between equal versions. It is unsigned, since a lying relay could as well claim to have caught up |
| What counts as knowing of a newer version | A peer's number | One relay could keep every starting node closed, which is why there was a 60 s timer |
| | **The signed head** | Chosen. A relay can withhold only a version that exists |
| When a majority suffices | At once | Five old disks on a LAN would outvote one current relay 300 ms away |
| | **After 3 s** | Chosen |

Real processes on loopback, 60 relays in 12 regions, no controller, from each relay's start to `synchronized`:

| Relays started | Synchronized | Time |
|---|---|---|
| 60, three runs | 60 | 2.7 to 3.1 s |
| 31 | 31 | 3.0 to 3.1 s |
| 30 | 0 | None in 20 s |

In each run one relay counted the majority, and the rest took its word. The cost is the last row: with no controller and half of the relays gone, a restarted network stays closed. Relays that kept running still confirm those that restart.

Losing the state on isolation was rejected. An isolated relay carries no circuit anyway, and a short partition would then need a majority. Only the `synchronized` gauge follows it, along with the node's own revocation.

## Saving, and renewing on an open link

A node saved its directory from a timer, up to 1 s after enforcing it, so stopping every node right after a revocation lost it. Saving before every adoption would put a disk sync into the event loop or into each hop of gossip. But every change enters through a poll, which is off the loop. So the poll saves first, for at most 2 s, and a node that hears by gossip saves at once afterwards. Stopping every node at the moment of the reset now lost the revocation in 0 of 4 runs with SIGTERM and 0 of 4 with SIGKILL.

That exposed a race which the slow save had hidden in a test: a worker answered clients from a copy up to 100 ms old, so a new service was unknown at the first attempt.

Relays and connectors now send a renewed credential in gossip. The receiver verifies it only when the old one is refused, because the new key may reach it later. Clients' links still close at expiry and retirement.

The test that opens the files of 05f4764 found that a client enrolled before any relay had nobody to ask for a directory until its renewal, two weeks later. A client that has reached no relay 15 s after its start now renews once.
