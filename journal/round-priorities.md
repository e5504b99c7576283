# Priorities within a round, and a saturated relay

**Decision: behind a full CPU, transfers move in turns of about 128 KiB, and each turn is answered once.** Interactive connections
between nodes are served in every round, and a round's bulk part is bounded in time. With 3,000 uploaders through half a core,
goodput rose from 0.22 Gbit/s to between 0.9 and 1.9, and keystroke p99 fell from 2.1 to 2.7 s to between 70 and 340 ms.
**The targets of 2 Gbit/s and 20 ms are missed.** [Turns](#turns) has the present design, and the sections before it the first attempt.

## Problem

`scenarios/crowd.toml` gave a keystroke p99 of 2.1 to 3.0 s at `05f4764`. An interactive connection with more than 16 KiB
waiting went to the end of one queue with a thousand clients' bulk connections, and a link between relays always has that
much when rounds are long. Simply never demoting it had been tried, and halved goodput: every round then had as much
interactive work as was waiting, and a fixed 192 KiB of bulk.

## The classes

| Connection | Served | Why that is safe |
|---|---|---|
| Interactive, to a relay or connector | In every round | Its sender [polices the lane](identity-shares.md) |
| Interactive, to a client | At once, up to 16 KiB; then like its bulk connection | More than that is not typing |
| Bulk, to a relay or connector | Every other bulk turn | It carries a thousand circuits, and had one turn in a thousand |
| Bulk, to a client, and its credit | The other turns | |

A round's bulk reads may cost as much as its interactive part did, between 192 KiB and 1 MiB, with a system call counted
as 16 KiB.

| One run each, [busy](packet-cost.md#method) | Keystroke p99, ms | Goodput, Mbit/s |
|---|---|---|
| `05f4764` | 2,392 | 976 |
| With accounts and small cells | 4,424 | 566 |
| With the classes, `73427f2` | 131 | 620 |

The fall in goodput between the first two rows was not explained. Small cells are a suspect, because a floor cell and the
runs of a contended link carry less.

## Pacing against a full CPU

A controller that holds the one-way delay at a few milliseconds takes a saturated relay for a congested path. It lowers
each flow to single packets, each packet then costs a system call, and the relay stays saturated at a tenth of the
goodput. Its token bucket also holds 2 ms, so a link that is served every 11 ms loses the rest.

A saturated worker therefore says so in its reports, and both ends of its links double their bursts up to 32 KiB while
those arrive within 5 ms. In proportion, up to 20 ms of delay is put down to the CPU. A slow path keeps short bursts.

| [Quiet](packet-cost.md#method), three runs, with a draft of the new controller | Keystroke p99, ms | Goodput, Mbit/s |
|---|---|---|
| `05f4764` | 2,163; 2,982; 2,130 | 916; 918; 1,069 |
| Without longer bursts | 2,261; 3,391; 2,966 | 119; 63; 41 |
| With them | 117; 193; 2,392 | 679; 650; 673 |

| Other option | Result |
|---|---|
| Bursts of 150 ms on every link | 420 Mbit/s against 260, and a p99 of 518 ms against 157, busy |
| Longer bursts without the 20 ms | 68 Mbit/s, busy: the links between relays were still limited by their pacers |
| The kernel's receive timestamps, so that the read queue is not delay | Not built: senders would still write single packets |
| A bandwidth limit that follows the CPU | Not built: it lengthens this relay's writes, but not the clients' |

## What the first attempt left open

On the busy machine the same build still collapsed, to 28 Mbit/s and 7 s. With the finished controller, single busy runs
at `2d05315` gave:

| Change | Keystroke p99, ms | Goodput, Mbit/s |
|---|---|---|
| None | 1,483 | 338 |
| Whole turns on a contended link, one record per burst, and credit windows for at least 60 ms | 1,106 | 509 |
| Also, interactive cells to a client with a bulk connection queue with bulk writes | 2,490, and 74 errors | 256 |

The second row is worth taking apart on a quiet machine. **Wrong guess: the uploaders' acknowledgements make the rounds
long,** or at least deferring them is no cure.

- **Runs are short.** User code is 60 to 66% of the profile, mostly cache misses per run, and a relay with a whole core
  forwards 0.8 Gbit/s. Suspects: the 1 KiB runs while circuits wait for link credit, and floor cells.
- **The interactive part of a round has no bound.** Rounds took 11 to 80 ms, with hundreds of acknowledgements, heartbeats
  and uploads on interactive connections that had no bulk connection yet.
- **Handshakes take 10 to 15%** throughout, for bulk connections and for sessions that move.

## Turns

Figures are single runs on 8 vCPUs of a virtual machine whose other 24 were busy, in an optimized build with counters and without LTO.
The same unloaded phase took 25 to 50% of a core from one run to the next, so the counts are firmer than the rates.

**The mechanism: acknowledgements follow the number of transfers, not their bytes, and they have strict priority.** The relay
forwarded 42,000 interactive cells a second beside 22 MB of uploads, and spent 62 to 79% of its time on them. Three controllers each
answered the delay with smaller pieces: the session's window (24 KiB), the connector's stream window (8 KiB once half of its budget
was promised), and the scheduler's 8 KiB turn. Rounds of 50 to 80 ms then looked like stalls, and clients rebuilt 500 circuits a
second. Another 90 a second ended with their link, because a client's read of one packet counted as much as a neighbor's 256 KiB,
and its bulk connection waited past the 2 s timeout.

| Each row adds to the one before | Gbit/s | Keystroke p99, ms | Interactive cells a second |
|---|---|---|---|
| Before | 0.22, 0.23 | 2,736, 2,089 | 42,000 |
| [Load marks](overload-control.md#load-marks), session windows of 160 KiB, 120 KiB turns, credit turns at a rate, classes share cost | 0.95, 0.94 | 71, 197 | 22,000 to 37,000 |
| Stream windows stay at 160 KiB under marks | 1.51, 1.26 | 72, 102 | 26,000 |
| Bursts of a whole turn, and no sparse turn for the bulk lane. The host was slowest here | 0.53, 0.65 | 213, 152 | 18,000 |
| Bulk work bounded in time | 1.12 | 86 | 25,000 |
| No floor cells while link credit is on its way | 1.10, 1.10 | 151, 205 | 25,000 |
| Credit turns limited by number, and one answer per turn (`ba5a0d5`) | 1.44, 1.90, 1.72, 1.39 | 73, 67, 171, 291 | 16,000 once settled |
| Advances for short lanes, the sharded connector and the reworked rate controller | 1.22, 0.92, 1.08 | 138, 191, 104 | |
| No loss inferred from a saturated peer, no shedding among three relays, and neighbors read in full | 1.52, 1.33 | 342, 196 | |
| `05f4764`, run after the fifth row and between the last two runs | 1.09, 1.04 | 2,064, 2,654 | |

With 100 uploaders the relay went from 1.2 to 2.3 Gbit/s in three runs to 2.6 in one, at 19 ms. `05f4764` had 3.2 at 42 ms.
One and 16 streams on free cores stayed within 16% of their rate, three of four cases upward.

| Option | Why not, or why |
|---|---|
| Read everything and let lane credit push back | Not built. 3,000 windows are most of the pool, and every cell would leave the cache of the one node that has no time |
| Leave the backlog in the sockets | The pacers take it for a queue on the path, and fall to single packets |
| **Grant link credit to a few clients at a time** | Chosen. The backlog stays at the clients, and keystrokes use a reserve that paced cells cannot spend |
| Grants at a rate that follows the read delay | Oscillated between 37 and 976 turns a second, with reads 600 ms late. A client takes up to 300 ms to use a grant. A limit on the turns in progress clocks itself: about 20 ms |

- **Floors made every gap in link credit a burst of acknowledgements.** A thousand circuits each sent one cell, up to 4,000 a second.
- **Wrong guess: long bursts on every link that sees a mark.** In the simulator, two links into one 200 Mbit/s port then held a
  queue of about 130 ms, and one got a tenth of the port. Links between servers now lengthen bursts only from 90% load.
- **Long turns make a cycle take seconds,** and a short reply waited for one at each hop. Short lanes now get up to half of the link
  in advance of their account's turn. Its gain alone was not measured on real processes.
- **Holding the answers to short lanes too, with longer advances, gained nothing measurable:** 0.96 to 1.38 Gbit/s against 0.92 to 1.22.
- The heap in huge pages, for all processes, gave 0.80 and 1.10 Gbit/s against 0.53 and 0.65. It is not built.

### Still open

The first 12 s are the slow part: 3,000 bulk connections are dialed, bursts are still short, and each transfer's first 104 KiB is
answered piece by piece. The last seconds of a run reach 1.9 to 2.3 Gbit/s. The typists and heartbeats alone take 25 to 30% of an
unsaturated core, the two uploader processes are 80 to 97% busy, and the competing loop stops the relay for 4 ms at a time.

## A bound on the cycle

[scale-7](bugs/scale-7.md) has the causes. 2,000 clients each have one transfer through eight relays that share one CPU. The figures are the transfers that paused for over 5 s, and the longest pause.

| One run each, on 6 busy vCPUs at 300 to 1,000 Mbit/s. Each row adds to the one before | Downloads | Uploads |
|---|---|---|
| Before | 233, 12.2 s | 191, 7.3 s |
| Turns of credit and of links follow the number that wait | 301, 17.0 s | 2, 5.3 s |
| A debt skips at most a second | 32, 10.2 s; 37, 7.7 s | |
| Turns down to one chunk, and a cycle of credit in 1.5 s | 16, 10.0 s; 24, 15.2 s | 0, 4.6 s |
| A repriced burst waits at most 1 s | 22, 12.7 s; 4, 7.7 s | |
| A short lane's lead follows its account's share | 8, 8.1 s; 26, 15.0 s; 62, 13.1 s | |
| Spans count as at most 6 ms | 12, 11.6 s | |
| That, with the later rules for links that share a bottleneck | 1, 5.3 s; 3, 5.5 s | 61, 8.3 s; 0, 4.4 s |

**Wrong guess: the cycle's length explains the longest pauses.** Shorter turns alone made downloads worse, because a debt then skipped more cycles. The fifth and sixth rows fix what traces
showed, and their gain is within the noise. A trace by account then put each of the eight longest pauses on one of three links between relays that ran at a tenth of the others' rate.
The run with 61 paused uploads was not traced. Its generator was 270 ms late at p99 for one interval.

Eight such networks at once on 32 vCPUs, whose host withheld a fifth of the time, carried only 100 to 300 Mbit/s each. Three alternating runs of 30 s, with new seeds:

| Downloads | Paused for over 5 s | Median of the longest pauses, s | Longest, s | Mbit/s |
|---|---|---|---|---|
| Before, 18 networks | 1,310 to 1,854 | 5.8 to 8.0 | 20.6 to 33.3 | 120 to 190 |
| All but the last row above, 6 networks | 763 to 1,258 | 4.4 to 5.5 | 20.6 to 31.4 | 85 to 135 |
| **With spans of at most 6 ms** | 127, 77, 82 | 2.6 to 3.0 | 11.5 to 12.1 | 140 to 155 |
| Also 80 ms instead of 20 put down to the CPU | 584, 445, 619 | 3.4 to 3.8 | 19.6 to 23.3 | 140 to 150 |
| That, and no move for a slower reply on saturated paths | 609, 377, 387 | 3.4 to 3.7 | 16.1 to 25.7 | 140 to 165 |
| No move at all on a saturated path, without the limit on spans | 1,022, 1,039, 950 | 4.9 to 5.1 | 17.3 to 30.7 | 110 |

Uploads went from 1,488 to 1,769 paused transfers to between 986 and 1,079 without the limit on spans, at 80 to 95 Mbit/s against 130 to 170. With it and the 80 ms they had 644 to 830, at 105 to 135.
They were not run there with that limit alone. **Wrong guess: moves cause the collapse.** They only lengthen its pauses. The rejected rows were switches of a few lines, and were not kept.

What stands in the way is that a sender cannot tell the receiver's wait for a CPU from a queue on the path. The kernel's receive timestamps would, and are not built.
