# One controller for a connector's port

**Decision: the connector runs one rate controller for each direction of its port. It acts on the delay that all active links
share, and its output is one number, a client's rate. A link's own controller sees only the rest of its delay.**

## Problem

A connector has a link to each worker of each relay, 48 with six relays of 16 CPUs. Each link controlled its own rate. Thirty
equal clients on a 10 Mbit/s site got 32 to 54% of the mean at the slowest, and on 2 Mbit/s their streams were interrupted about
200 times in 40 s. The queue was full in both, so the cause was not the sum of the minimum rates, which was the first guess. Links
took each other's queue for foreign TCP and competed with it.

## Options

| Option | Result |
|---|---|
| A limit on the sum of the links, from their pings ([failover-43](bugs/failover-43.md)) | Failed earlier. Two controllers answered the same delay, and the lower of two noisy rates won: 13.4 fell to 8.4 Mbit/s under jitter |
| Weighted queue targets on independent links ([limits-22](bugs/limits-22.md)) | Failed earlier. A target of a few milliseconds cannot be measured with five packets a second |
| Pool the links' own estimates, as RFC 8699 does | Not built, for the same reason: there is no useful estimate to pool |
| One pacer with grants, like `bandwidth_limit` | Not built. Uploads have 48 senders on other hosts, and would need a grant for each packet |
| **Split the delay, and allocate a rate** | Chosen. It is the same code in both directions, and needs one lock for each report |

The least queueing delay of the active links is the port's. A slow relay delays only its own links, so it neither lowers the
port's rate nor needs a grouping decision. With one active link the port does nothing, and that link behaves as before.

## Results

Simulator, 30 clients that type twice a second and then all start a transfer, 48 links, a site queue of 200 ms. Ranges are over two
or three seeds, for seconds 10 to 40. A model chose the constants on these same cases, so they are not held-out results. The
keystrokes' base RTT is about 80 ms.

| Site link | Slowest over mean, before | After | Keystroke p99 in ms, before | After | Payload in % of the link, before | After |
|---|---|---|---|---|---|---|
| 10 Mbit/s, down | 0.32 to 0.54 | 0.96 to 0.99 | 390 to 419 | 98 to 103 | 78 | 80 |
| Up | 0.47 | 0.99 | 451 | 99 to 106 | 76 | 76 |
| 2 Mbit/s, down | 0.06 to 0.29 | 0.97 | 7,400 to 11,200 | 143 to 168 | 26 to 34 | 44 to 49 |
| Up | 0.13 to 0.28 | 0.71 to 0.80 | 8,300 to 14,100 | 225 to 271 | 25 | **12** |
| 20 Mbit/s with 60 ms of jitter | 0.58 to 0.62 | 0.98 to 1.00 | 240 | **321 to 346** | 86 | 85 |
| 10 Mbit/s beside one CUBIC flow, 20 clients | 0.39 to 0.48 | 0.66 to 0.84 | 306 to 337 | 301 to 429 | 77 | **33 to 48** |

Interruptions at 2 Mbit/s fell from 186 to 258 in a run to between 0 and 4, all in the first seconds. Heartbeats, keystrokes and
their copies take a third of that link.

On real processes, both ends of each stream type on their own, which adds acknowledgements. Three alternating runs of `1c7474f3` and
`5f792cf4` on 32 otherwise idle vCPUs, six trials at a time:

| Case | Before | After |
|---|---|---|
| 30 downloads on 10 Mbit/s: slowest over mean | 49, 32, 49% | 97, 96, 99% |
| Their sum, Mbit/s | 7.8, 7.5, 7.7 | 7.5, 7.5, 6.8 |
| On 2 Mbit/s: slowest over mean | 14, 5, 0% | 83, **43**, 86% |
| Interruptions there | 110, 94, 104 | **12, 54, 4** |
| Keystroke p99 in ms on the hotel link, own download | 91, 91, 93 | 91, 91, 92 |
| Others' uploads | 107, 129, 114 | 99, 129, 106 |
| 1% loss, own download | 137, 144, 119 | 129, 127, 136 |
| Wi-Fi, others' downloads | 50, 50, 66 | 50, 50, 71 |

The 2 Mbit/s case misses its target of no interruption, and has not been traced. The simulator's table precedes the last form of the
stall rule.

## What each change gained

They were added in this order, so each figure includes the earlier ones.

| Change | Before | After |
|---|---|---|
| The shared controller | 10 Mbit/s: 0.32 to 0.54, p99 400 ms | 0.92, p99 97 to 147 ms |
| Initial windows divided by the number of links, with turns of one packet at small shares | 2 Mbit/s: 30 to 38 interruptions at the start | 0 |
| The spread of an account, for uploads too | Three uploads beside one client's 40 circuits: 37% of the link | 59%, of a possible 65 |
| Interactive cells charged through the spread and not to the link's pacer, and no release while demand is unmet | 2 Mbit/s: 0.55 to 0.8 | 0.97 |
| A round of twice the feedback delay, later 1.5 | Six links on 2 Mbit/s: 90% busy, p99 161 ms | 94%, 150 ms |
| A margin for jitter, from pings at light load | 60 ms of jitter: 3% busy | 97% |
| A rise within the port's delay is no loss | Uploads at 10 Mbit/s dialed over 25 connections in 10 s | No such flood |
| A backlog at a full port does not make a relay shed circuits | 16 to 22 planned moves, 0.94 | None, 0.99 |
| A steady trickle is no stall | Uploads at 2 Mbit/s: 164 to 185 moves | 37 to 44 |

## Failures and wrong guesses

1. **The estimator's own jitter term** does not work for a port. A path that keeps packets in order shows less rise between records
   at a higher rate, and more delay. The rate fell until lucky minima appeared, at 5% of the link.
2. **Jitter from consecutive pings** was near zero, because links ping in the same tick. From the same link's pings, it took CUBIC's
   sawtooth for jitter, and the site got 5 to 10% of its link. Pings 30 ms apart separate the two.
3. **Releasing the port after 3 s without a queue** caused a surge every 5 s on a slow link, where growth takes longer than that.
4. **Estimating from the allowed rate** instead of the delivered one oscillated at 10 Mbit/s (76% busy) until the round was doubled,
   and then gained nothing.
5. **The port took its own start for a competitor** when retransmissions displaced its records. Four more seconds of observation
   cured that and left it 8 to 16% beside CUBIC. The backoff must now last through the observation.
6. **Shortening every stall interval** to a quarter second of the recent rate changed the timing of all transfers' starts. One link
   with 2% loss then moved, and its new link set a false policer's cap: 64% busy. The rule now applies only after a timeout. That
   weakness of a new link remains.
7. **Clients behind one router** ([failover-45](bugs/failover-45.md)) have no common endpoint, and nothing here helps them.

## Open

- Beside CUBIC the whole site gets about one flow's share, 43% against 44 over six seeds. Before, each link took one. A trace shows a cycle: the site takes 80% while it
  competes, its drain then empties the queue, which ends the competition, and it has 5 to 28% for the 12 s until it has recognized CUBIC again.
- Under heavy jitter the margin lets about 100 ms more queue form at p99: 272 ms over six seeds, on a path whose jitter alone allows 190, with the link 74% busy.
  A rate that varies by half gave shares of 0.6 to 0.7, and a
  p99 of up to 490 ms against 170 to 240.
- Uploads at 5 kB/s each [no longer move](crowded-links.md), but in seconds 10 to 40 the slowest application has read 88% of the mean, and 51% in the worst of six runs, and all together 30% of the link,
  although about 60% of it are paced cells. A stream's first 104 KiB take the short lane, and its later bytes take half of the turns and then wait behind those.
- A policer at the site makes no queue, so the links meet it one by one as before.
- A client's own links are not coupled, and the port's estimate is not yet used to start a link faster.
