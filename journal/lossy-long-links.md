# A typist's transfer on a ship

**Decision: on a long path, a lost packet is no reason to move a transfer that delivers, to hedge its replies, or to batch keystrokes.**
Copies keep covering keystrokes while a loss lasts, and bulk connections change from Reno to CUBIC after their first loss there.

## Problem

With 2 Mbit/s, 700 ms and 0.5% loss, two transfers added 200 to 530 ms to the p99 of 20 keys a second, and once 2.5 s. Goodput was 51 to 72%,
against 79% without loss. The guess was the controller's queue. That was 100 to 180 ms at p99, and traces showed that the rest came from
rules whose constants assume that TCP repairs a loss in 250 ms. Here it takes 0.8 s, and 1.6 s if the retransmission is lost too.

| Cause | Effect |
|---|---|
| Two losses in a row, or four on the preferred subflow before one on another, moved the session | Each move repeated 400 to 600 kB on a new link, while the old one still sent them |
| Each late reply sent the short lane to a standby | That link has its own controller, and dialed 11 connections for a reply of 30 kB |
| One loss behind a queue of 100 ms made the link [crowded](crowded-links.md) | 220 kB/s became 4, for 12 s |
| The replies that a retransmission releases looked like a queue to the [write pacer](lanes.md) | Keystrokes waited up to 90 ms for batches, for 20 s |
| Copies stopped at 2 KiB unacknowledged, which a loss and the head of a reply exceed | That loss was not masked |
| A suspect subflow fell to two messages a second before TCP could have repaired it | It carried no copies for longer |
| An upload's first 8 KiB took the interactive connection, whose window was ten packets | Every keystroke of the next RTT waited |
| A keystroke or a retransmission ahead of a record counted as jitter | The queue's target was 23 ms instead of 4 |
| BBR connections held records and released them together | Delay samples that were no queue's |

## What each change gained

Simulator, 48 to 96 seeds, half of them uploads. Each cell is the geometric mean of the added p99 in ms, then the mean and the lowest
goodput in %. A model chose the rules on these seeds and added them in turn, so compare only within a row.

| Change | Without | With |
|---|---|---|
| The short lane stays until it stalls, once all subflows are lossy | 202; 68.2, 41 | 153; 70.9, 54 |
| A transfer that delivers is not moved for lost packets (five connections without, eleven with) | 124; 69.2, 59 | 105; 74.3, 71 |
| CUBIC after the first loss | 113; 73.9, 70 | 105; 74.3, 71. On real processes 66 to 70% became 66 to 75 |
| Seven connections at the first loss | 128; 73.3 | 121; 73.9 |
| An excess queue is corrected in 0.3 s, and not in a round | 121 | 113 |
| The write pacer takes the least delay of all subflows | 113 | 102 |
| It counts a burst of replies as one sample | 104 | 85 |
| A suspect subflow keeps sending for two RTTs | 102 | 95 |
| One packet's time is no jitter | 97 | 85 |
| Copies cover 10 kB/s for one RTT, and a transfer's first bytes take a paced lane | Real p99: 69, 239, 246, 691 | 90, 92, 106, 117 |

A bulk connection is now also ready for a session that only types on a lossy link, and a start on a long path resumes while trains show 1.2 times its rate.
Neither changed the simulator's means. Both follow real traces, in which one start took 12 s.

## Failures and wrong guesses

1. **No write pacer at all** had a better median and a worse tail: 524 ms at the 90th percentile of seeds, against 182.
2. **Copies 10 and 35 ms late,** in place of 20 and 55, gained 11 ms and cost 0.7 points of goodput. Bursty loss needs the wider spacing.
3. **Slower growth, a smaller first step, and no overcommitment of kernel windows** gained nothing.
4. **Holding every delivering transfer in place** kept downloads on a relay with 2% loss. The rule now needs a rate near the transfer's peak, or a
   loss on another subflow.
5. **Seven connections at any rate** left a fast download under 2% loss below half of its rate in 14 of 60 seeds, against 5 with eleven.
6. **Keeping the short lane in place without a transfer** delayed a stream behind one of three relays with 30% loss.
7. **A client took a canceled deadline for a stall of its process** ([false-stall](bugs/false-stall.md)), which looked like a limit of the dialer.
8. **The lower target and the faster correction at 128 kbit/s** took the waits of 5 s after a relay's crash from 4 to 10 of 400 seeds. They now apply from 700 kbit/s on.
9. **Twenty real trials on four CPUs** added 220 ms to every median. The load generator's own lateness showed it.
