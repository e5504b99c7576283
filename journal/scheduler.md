# Scheduling circuits on a link

**Result: round robin, with priority for a quiet circuit's first 128 cells.** Tor's EWMA finishes short transfers sooner
than plain round robin, but it lets new transfers stop old ones for seconds. The burst rule keeps the first effect without
the second.

## Problem

Keystrokes have their own lane and go first under every design here, so this decision is about the bulk lane. It must
give each backlogged circuit its share at a constant cost, and a web page must not take seconds beside downloads.

## Options

All three are in commit `091f0f1`, as the default and the features `plain-round-robin` and `ewma-scheduler`. `e66eeae`
removes the features.

1. **Plain round robin.** Turns of 8 cells, and fq_codel's rule: a lane that was idle goes first for one turn.
2. **EWMA.** A heap of lanes, ordered by a count of cells with a half-life of 30 s. The lowest sends one cell.
3. **Round robin with bursts.** A lane keeps its priority for 128 cells, and regains that after a second or two in which it
   is found empty. At most 8 bursts run at once, and together they get every other turn.

In the simulator, 40 downloads run for 15 s on a link of 100 Mbit/s, and then 10 more start. The path is 68 ms.

| | Plain | EWMA | Bursts |
|---|---|---|---|
| Lowest of the first 40, 1 to 3 s after the others start, Mbit/s | 1.80 | **0.00** | 1.80 |
| Lowest of all 50, from 5 s on | 1.83 | 1.82 | 1.83 |
| A 100 KB reply: first byte, last byte | 74, **510** ms | 72, 112 ms | 74, 114 ms |
| Keystroke p99 | 71.0 ms | 71.0 ms | 71.2 ms |

On real sockets, on five CPUs of a busy host, in two alternating runs of each. Requests go through SOCKS5, which costs a
second round trip of the 50 ms path. Added p99 was noise, up to 44 ms, under all three.

| | Plain | EWMA | Bursts |
|---|---|---|---|
| A 100 KB reply beside 50 downloads, median | 662 to 686 ms | 129 to 143 ms | 139 to 142 ms |
| Longest pause of any of 50 transfers, both directions | 0.9 to 1.2 s | 1.8 to 2.8 s | 1.0 to 1.8 s |
| Lowest upload over the mean | 0.95 to 0.97 | 0.89 to 0.90 | 0.96 |
| `scripts/scale backlog` with 990 circuits: MB per relay CPU second | Not run | 177 to 200 | 268 to 315 |

EWMA's cost is probably less the heap than the order: lanes with equal counts alternate cell by cell, so nothing travels in
runs. It was not profiled.

The comparison was expected to confirm option 1. It showed instead that one turn of priority does nothing for a reply of
14 turns, and option 3 was built in response.

EWMA still wins for transfers between 128 KiB and several megabytes, which it also puts first. That is the same property
that stops the older transfers: a new circuit has the link to itself until its count catches up. The fairness promise
rules that out.

## What failed

The first version of option 3 had no limit on concurrent bursts. With 400 circuits starting on 8 Mbit/s, all were in a
burst, the priority list became the long one, and it had only half of the link. A new circuit waited longer than with no
priority at all. With the limit of 8, a crowd falls back to plain round robin.

## Left as it is

A round takes 8 KiB per backlogged lane: 3.5 s for 400 lanes on 8 Mbit/s. A smaller turn would shorten that pause and
cost CPU, because a cell that travels alone costs about three times as much (`credit.md`).
