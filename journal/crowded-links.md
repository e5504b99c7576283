# Many clients behind one slow router

**Decision: a link that loses packets behind a long queue which has just filled switches to a slow delay law, and can go below one packet
per RTT. A session whose standby meets the same queue neither moves, repeats a long reply nor dials.** Twenty downloads through 2 Mbit/s went
from 17% goodput and 300 interruptions to 67% and three. It costs fairness behind a faster router, and a part of the share beside CUBIC.

## Where the bytes went

Simulator, one seed, seconds 10 to 40, in percent of the link. Thirty clients share the site and twenty the router. Each types twice a second.

| Bytes | Router, before | After | Site, before | After |
|---|---|---|---|---|
| Paced cells with their headers | 74 | 71 | 50 | 71 |
| **Payload that reached an application** | **17** | **67** | **45** | **61** |
| Keystrokes, their copies and acknowledgements | 24 | 21 | 32 | 12 |
| Heartbeats, reports and gossip | 6 | 2 | 7 | 7 |
| Packets dropped, per 100 delivered | 38 | 4.5 | 0 | 0 |

The payload and the drops after the change are means of six seeds. Heartbeats were the first guess, and are 7% at most. Behind the router,
three quarters of the paced bytes were duplicates or waited behind a gap. Each of 136 moves repeated up to 160 KiB while the old relay still sent
them, and started a new link with ten packets and a base delay from the full queue. A late reply repeated 104 KiB on the standby, so 20 clients
ran 33 links. The links took each other for TCP, and dialed 554 connections. At the site, copies outlasted the overflow of the first seconds by minutes.

## Results

Simulator, 40 s, on seeds that no constant was fitted to: means of three before and six after. An interruption counts for both ends of both streams.

| Case | Goodput, % | Interruptions | Slowest over mean, % | Keystroke p50 and p99, ms |
|---|---|---|---|---|
| Router of 2 Mbit/s, downloads | 17 → 67 | 303 → **2.7** | 34 → 57 | 488, 8,187 → 202, 382 |
| They start over 10 s | 29 → 75 | 283 → **1.3** | 27 → 61 | 291, 6,204 → 186, 285 |
| Uploads | 52 → 65 | 45 → **13** | 43 → 51 | 267, 1,014 → 246, 531 |
| Router of 10 Mbit/s | 84 → 87 | 0 → 0 | 60 → **21** | 255, 290 → 141, 267 |
| Site of 2 Mbit/s, downloads | 46 → 61 | 2.7 → **1.3** | 96 → 96 | 110, 163 → 102, 150 |
| Uploads | 21 → 30 | 0 → 0 | 58 → 88, and **51** at worst | 107, 154 → 112, 158 |

Four of the six runs of the first row had no interruption, and five of the site's downloads. The later figures include other changes that landed meanwhile.

Real processes on three vCPUs of a busy host, where both ends of a stream type. Each cell is goodput, slowest over mean, and the clients' interruptions.
The first two runs of each case precede the last changes.

| Case | `de75b2e` | Before | After |
|---|---|---|---|
| Router of 2 Mbit/s | 31%, 39%, 85 | 12%, 16%, 80; 13%, 0%, 94 | 59%, 85%, 0; 41%, 46%, 0; 52%, 87%, 0 |
| Router of 10 Mbit/s, where the CPUs were the limit too | | 55%, 77%, 0 | 50%, **30%**, 0 |
| Site of 2 Mbit/s | 32%, 14%, 134 | 30%, 96%, 0 | 46%, 97%, 0; 42%, 97%, **6**; 37%, 94%, **12** |

A relay's crash at 128 kbit/s no longer delays a stream for 5 s on any of the 200 seeds of `failure::narrowband`, after about one in 20. Which change did that was not traced.

## What each change gained

Means of 4 to 12 seeds while other rules were still changing, so compare only within a row.

| Change | Without | With |
|---|---|---|
| The law for crowded links, with all the session's rules | 24% goodput, 176 interruptions | 72%, none |
| No long repetition on a standby that has a queue | Keystroke p99 of the first 10 s: 2,004 ms | 708 |
| Such a queue counts as congestion for dials and builds | 124 dials, 57% | 71 dials, 69% |
| A stall waits 3 s while the standby has a queue | Slowest over mean: 39% | 60% |
| Copies end 10 s after the queue | Site: 45% goodput | 60% |
| A rate below 32 kB/s, or in the first 32 KiB, is no peak that a stall is measured against | Uploads to the site: 92 moves | 1 |

The longer wait for a client's silent link was not measured alone.

## Failures and wrong guesses

The code of these was behind temporary switches, and is not in the history. To a first flight, CUBIC's queue and a crowd's look the same, so
every rule for entering the law trades one against the other.

| Rule for entering | Router of 2 Mbit/s | Router of 10 Mbit/s: slowest | Goodput beside one CUBIC flow; two. It was 25; 40% |
|---|---|---|---|
| None, but links never compete | 43%, 124 interruptions | | |
| Any loss, if pings have met the queue for under 10 s | 76%, none, slowest 86% | | 17; 9 |
| A first flight that loses three packets, or lasting loss | 66%, 5 | 14% | 21; 40 |
| A competing link's drain empties the queue | 41%, 49 | 20% | 25; 19 |
| **Any loss behind a queue that the link has seen fill, or lasting loss** | 74%, 0.7 | 18 to 31% | 21; 23 |

1. **Links that do not enter are the problem.** They keep competing, and the crowded ones starve behind their queue. A competitor's drain shows
   an empty queue often enough that those do not give up. Judging by the mean delay instead gave 14% at 10 Mbit/s, and more loss at 2.
2. **Additive growth behind an old queue** restored the collapse: 22 interruptions. At six packets a second, TCP's fair loss rate is 15%.
3. **Staying crowded while losses last** helped the crowd, and left one link in twelve 0.05 of a CUBIC flow's share.
4. **A base delay that was 40 ms too low** held a lone link at 13 kB/s for minutes. A constant delay now ends the law, and the base creeps by 3 ms per drain.
5. **Counting the cells of an incomplete chunk as progress** was built for segments of 16 KiB. Chunks are 4 KiB, and it saved two moves.
6. **Applying the session's rules only beside its own transfer** left 22 interruptions: a client that has lost its whole first flight does not know that it has one.
7. **Taking a queued standby and a silent preferred subflow for congestion** kept sessions on two degraded entries. So did two that stutter. Both subflows and all responsive links must now have a queue.

## Open

- **First flights.** Twenty are 200 packets for a path that holds 45. A connection that loses four retransmissions is silent for over 3.3 s. The
  client waits up to 4.2 s, but a relay does not, so uploads still have interruptions. At the site it is the relay that closes a link after 2.2 s.
  Limiting the retransmission timeout before a link is silent would help on Linux, and was not tried.
- **Behind 10 Mbit/s** some links compete and others yield, as in the first failure above. The client could tell all its links, as a connector does.
- **A queue of 60 ms** is below the threshold of 100 ms, and still collapses. So did 40 clients, with an earlier version: 536 interruptions after 687.
- **Without the kernel's counts,** an earlier version left uploads 16 interruptions of 45.
- **Beside CUBIC,** the median of 24 drawn links fell from 1.2 to 1.0 of a flow's share, measured before the last bound on the law's duration. A lone link of
  500 kbit/s with 2% loss lost four points of goodput, and 40 drawn links 0.8 on average, at the same p99.
