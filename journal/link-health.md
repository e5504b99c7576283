# How relays find degraded relays and links

**Decision: a relay tracks the 95th percentile of each link's ping delay above its normal RTT, and probes a link ten times a
second after one late pong. It blames itself when its nearest links agree. Clients also believe two independent neighbors.**
In the simulator a distant relay knows of 300 ms of delay after 1.5 to 1.6 s, of a throttled port after 2.7 to 4.2 s, and of 5%
loss after 3.1 to 7.8 s (12 relays, three seeds). A healthy network sends no extra packet.

## Problem

At `05f4764` a relay was alive or dead. One that gained 300 ms or lost 5% of its packets kept its circuits and kept getting new
ones. Its status had only the lowest RTT of the last one or two minutes and a load, which knew the port only through
`bandwidth_limit`. A session can notice its own trouble, but its replacement circuit needs to know which of three relays to avoid.

## What to measure

| Option | Why not, or why |
|---|---|
| The kernel's retransmission counts | Exact on a busy link, and only for one direction, on Linux. The rate controller is dropping its socket queries. A loss that costs 1 ms on a LAN is no reason to move |
| Classify late pongs into loss, delay and stall, and price each | The first plan. Two 50 ms stalls of the relay's own process look like 2% loss on every link, which would have been priced at 200 ms |
| **The third worst of the last 64 pongs, less the lowest RTT of 10 to 20 minutes** | Chosen. It is the delay that a keystroke would have met, whatever the cause: about 200 ms for loss, 300 for delay, 50 for those stalls. It needs no classification |

A sample is the age of the oldest unanswered ping, because a peer answers only the newest of the pings that a retransmission
releases together. The rate controller's loss estimate is published too, and the larger of the two costs counts.

Heartbeats give two samples a second, so three late ones at 5% loss would take 15 s. Faster heartbeats would cost every one of a
relay's 138 loaded links all the time. Instead one late pong starts probing, for at most 16 links per tick. Once a link is
degraded, probing slows to two a second, and the 62 good samples that clear it then take 30 s. That is the damping: no timer is
needed. Thresholds have two levels, 40 and 25 ms. The entry level is above the 18 to 39 ms that `ping` showed at p99 on the shared
machines of `failover-storm.md`.

One-percent loss makes 2% of pongs late, below the 4.7% that the rank detects. It is reported only on links that carry bulk
traffic, through the controller's estimate.

## Whose fault it is

A link's delay does not say which end causes it, and a degraded relay sees its own trouble on every link.

- **A relay judges itself by its six nearest links,** of which five must agree. Counting all links was rejected on paper: with 138
  of them and 16 probes per tick, two thirds would need about 15 s to collect three late pongs each.
- **A relay that blames itself accuses nobody,** and readers ignore its accusations. Otherwise two degraded relays would confirm
  each other's reports about every common neighbor.
- **Two neighbors confirm a relay,** unless both are in one other region. Those share a route, and a bad route between two
  regions must not mark relays that serve their own region well. One report marks only the link, so a lying relay can spoil
  only its own links.

A delay that most relays have is nobody's fault. [Stability](stability.md) has that rule.

## Saturation

A relay reports itself saturated after 2 s at 90% of its CPU, memory or `bandwidth_limit`, or after 2 s in which most of its busy
links to neighbors have cells waiting. Both need four clients. One elastic transfer fills any path, and reporting that would chase
it from relay to relay.

**Wrong guess: the first port test failed because its threshold was too strict.** The links that it watched were idle while 17
lanes waited for the pacer. Two relays that dial each other at once were meant to settle on one link, and one order of the two
`Welcome` frames left each with its own. Traffic then used both links, with two schedulers and two controllers, and each relay
watched the wrong one. That fault is older than this work.

The first rule needed three saturated links. A relay with two neighbors then never blamed itself, and its neighbors blamed the links.

## Cost

Every status reaches every relay four times, and a degraded relay has up to 236 neighbors that all notice within a second.

- A neighbor waits a random time, up to 25 ms for each of its own neighbors and 4 s at most, and stays silent if statuses already
  show the peer as degraded. Usually the relay's own status arrives first.
- The first three changes of class are published at once. After that, and for changes of load or RTT, the interval is 30 ms per
  relay in the directory and at least 3 s. That bounds each kind at 33 statuses a second in any network. Before, 1,000 relays with
  swinging loads could sign 333.
- Each node has a quota of 2 KiB/s, with 1 KiB as the least that a status counts. Relays drop what exceeds twice that before they
  check its signature. A status has at most 32 KiB, and a neighbor that passes on 100 forged ones a second is not heard.

[growth.md](growth.md#health-reports) has the figures at 1,000 relays.

## Extending the format

A status is signed as it is encoded, so a relay that dropped an unknown field would break the signature for the next one. Each body
therefore ends with a map from tag to bytes, which every node keeps. Keeping the raw bytes beside the parsed status would allow
any change, and would double the memory of 1,300 statuses on every relay.
