# Waiting behind a session's own transfers

**Result: the sender limits a session's bulk cells in flight by their delay.** A 10 KB reply beside four downloads takes
7 s in place of 51 s at 128 kbit/s, and 0.7 s in place of 4.9 s at 1 Mbit/s.

## Problem

A lane is FIFO. Each of three relays lets it queue its initial window of 160 cells, and each stream's window is at least
160 KiB. Before a slow link 480 cells therefore stood in one queue, which is 35 s at 128 kbit/s. A new stream waited for all
of them, and so did every stream after a failover.

## Options

1. **Smaller stream windows** were not built. Windows of 3 × rate × RTT add up to a bounded delay, but in a FIFO queue each
   stream's rate is proportional to its window, so a new stream would never catch up with an old one.
2. **Hop windows that follow the drain rate.** A lane with a standing queue gets its earned window or 16 cells, in place of
   the initial window. Commit `3bb5754`, feature `drain-rate-windows`; `4672358` removes it.
3. **A window per session**, commit `cf3e961`. The sender asks for an acknowledgement twice or more per window, and scales
   the cells that were in flight by the target delay over the measured one. `docs/protocol.md` has the rules.

In the simulator: the longest of three 10 KB transfers beside four downloads that have run for 45 s, and the most cells
queued in all relays from 25 s to 45 s. Goodput differed by at most 0.012 of the link's rate.

| Link | Before | Hop windows | Session window |
|---|---|---|---|
| 128 kbit/s, 600 ms | 39.9 s, 482 cells | 8.0 s, 311 | 5.3 s, 25 |
| 1 Mbit/s, 40 ms | 4.8 s, 483 | 0.90 s, 51 | 0.69 s, 47 |
| 2 Mbit/s, 700 ms | 3.0 s, 483 | 1.1 s, 51 | 1.8 s, 231 |
| 5 Mbit/s, 80 ms | 1.0 s, 481 | 0.26 s, 49 | 0.56 s, 221 |
| 10 Mbit/s, 20 ms | 0.43 s, 479 | 0.11 s, 46 | 0.40 s, 392 |
| One download, 100 Mbit/s, 208 ms: Mbit/s in the first 5 s, and the next 10 | 67.3, 92.2 | 66.4, 92.2 | 66.4, 92.2 |
| The same at 708 ms | 3.2, 81.1 | 3.4, 80.8 | 3.0, 78.1 |

Hop windows win from 2 Mbit/s up, which was not expected. They lose where the wait was worst: a hop learns that it is slow
only after the hop behind it has filled, so each transfer still starts by queueing 480 cells, and 311 were left after 25 s.
The session window queues 160 once, and keeps its size across a failover. As built, hop windows also make the initial window
an explicit grant, which a relay cannot withdraw when memory gets short. They were not run on real sockets, where 16 cells
per hop is little slack for a late process. Both together would probably be best, and were not built.

On real sockets, three runs of each at the same time on four CPUs of a busy host. These are completion times of 10 KB replies
through SOCKS5, from 30 s after four downloads began.

| | Before | Session window |
|---|---|---|
| 128 kbit/s, 600 ms: median | 49 to 51 s | 6.1 to 7.5 s |
| Its p99 | 53 to 56 s | 10.0 to 11.2 s |
| 1 Mbit/s, 40 ms: median | 4.8 to 4.9 s | 0.60 to 0.75 s |
| Its p99 | 5.5 s | 1.0 to 1.1 s |
| Longest pause in the rolling restart test, 10 Mbit/s, one run | 2.0 s | 0.9 s |

One download on 100 Mbit/s and 200 ms still gets 86.5 Mbit/s (86.1 to 87.2 in three runs), where plain CUBIC gets 71.7.

## What each detail gains

- **No fall below 160 cells until the delay is twice the target.** A pacer that is starting takes four round trips for the
  first 100 KB, which looked like a slow link. At 708 ms the download then got 1.3 and 72.4 Mbit/s.
- **Failed: using the rate between the last two acknowledgements** to limit that fall. It changed nothing, because the first
  acknowledgement has no predecessor and had already cut the window to 35.
- **Timed `Ack`s wait 1.8 s in mid-transfer**, not 0.5 s. The window's own acknowledgements had raised the reverse traffic at
  1 Mbit/s from 7.3% of the forward traffic to 9.5%. With this it is 5.0%, and 15% in place of 25% at 128 kbit/s.

## Wrong guess

Keystrokes at 128 kbit/s were thought to wait in the same queue. They have their own lane, and their p99 stayed at seconds:
7.7 s before and 4.3 s after, in one run each, of which only the first had interruptions. With the pacer of `058cda4` it was
1.1 s, also in one run.

## Open

- The first 160 cells of a transfer on an unknown path still queue, for 12 s at 128 kbit/s. That is the price of a 100 KB
  reply that never waits for credit.
- The smallest window, 32 cells, is 2.3 s at 128 kbit/s. A smaller one needs more acknowledgements, and each takes a cell.

## The first window on a long path

At 128 kbit/s beside 30 keystrokes a second, about 2.4 kB/s is left for transfers. One stream wrote its first 128 KiB
into the channel at once, and a download that came 164 ms later got nothing for a minute. It looked like a failed
failover, because the check that found it also killed a relay. The controller was the first suspect, and innocent.

A path of 400 ms or more now starts at the smallest window, and streams' turns shrink with the window. In 12 simulated
runs the download's longest wait fell from 12 to 16 s, the length of the run, to 1.9 to 4.4 s. The two changes were
measured only together. The price is one more round trip for a session's first reply above 24 KiB. Sending the client's
measured capacity to the connector would avoid that on a fast satellite link, but nothing is measured yet when a
session starts.
