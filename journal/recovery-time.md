# What the slowest sessions wait for

[The table of time use](time-use.md) had recovery at 2 to 4 times its limit. An upgrade now [keeps its circuits](circuit-transfer.md). This file has the other faults.

## A region's silent failure

The limit is 2.3 s: a heartbeat, and a dial and a build. In the simulator, with 1,000 clients on the 60 relays, sessions resumed 0.35 s after their report at p50, and 0.72 s at p99. So the round trips fit.

At full size (ce7f238e, one run), by the 20 hosts with 2,000 clients each. Times are from the fault to a session's resumption:

| Client hosts | p50, s | p99, s | Slowest keystroke, s | Later reports of silent links |
|---|---|---|---|---|
| The 13 whose surviving entry relays kept answering | 2.2 to 2.3 | 2.8 to 3.9 | 0.9 to 2.4 | 0 to 63 each |
| The other seven | 2.3 to 3.8 | 4.4 to 8.3 | 4.4 to 12.8 | 390 to 920 each |

**What stands in the way is the surviving relays' network, and no timer or round trip.** The relay that was named most forwarded 2.4 times its usual bytes. Its host sent 125,000 segments a second,
and a round trip to it took 0.4 to 1.7 s, while its workers were 50 to 80% busy and no circuit waited for a handshake. The failed region's clients all have their standbys and second entries in the nearest regions.

| Also found | |
|---|---|
| Closed sockets retransmitted every second | [Fixed](outage-recovery.md) |
| After the largest region's failure, 69 of 224 builds of standbys in the simulator ended at one of its relays. An entry relay knows only of its own six peers there | Not changed. No stream waits for them. Avoiding a region for a few failed relays would lengthen every path while those are down |

## Parked sessions

In the simulator, 1,000 and 5,000 parked sessions return with exactly one build each, which the tests now assert. The outage's start still costs each session 4 to 4.6 hops.

Real processes did repeat handshakes: 16,000 sessions took about 82,000 hops instead of 48,000. A temporary log showed that nearly all further builds raced one whose last hop had answered within 0.2 s.
The rule for a slow entry relay had started them. It compared one link's latest delay with a smoothed one, so a delay on all links, here the generator's own run queue, looked like that relay's.
An entry now counts as slow only if another link has answered sooner meanwhile.

| 16,000 sessions after a pause of their two connectors, on six CPUs of a busy machine | Hops | Resumed, p50 and p99, s |
|---|---|---|
| Before, three runs | 81,000 to 83,000 | 5.9 to 6.2, 7.1 to 7.5 |
| After, one run | 56,000, with the first standbys | 4.5, 5.2 |
| 14,400 sessions and one binary with the old rule, one run | 79,000 | 4.9, 5.8 |
| The same with the new rule | 59,000 | 3.8, 4.2 |

The generator's two threads are the limit, and spend about half of their time in X25519. That part alone needs about 2.1 s, so the return takes 2.5 times its handshakes, against a target of 2.
100,000 sessions were not run again. In the last run with the old rule, one end alone reported one stream's break. Its logs were not kept, so the cause is unknown.

**Wrong guess: the connector refused circuits that had already cost three handshakes.** No relay counted such a refusal.

## An open to a silent site

It is refused up to 20 s after the failure, where a4364f9b took 2 s and [refused slow sites too](silent-connectors.md). Nothing was changed. Until a byte arrives, a relay sees the same of a dead site and of one behind a full
queue, and behind a queue of 3 s plain TCP itself delivered nothing for 10.8 s. A shorter time would refuse that site. The wait counts from the failure, so an open after those 20 s is refused within 2 s, and a replica is used at once.
