# Priorities within a round, and a saturated relay

**Decision: the interactive connections between nodes are served in every round, whatever they hold.** Bulk connections
between nodes alternate with the clients as a group, and credit for a client's transfer queues with bulk writes. Beside
3,000 uploaders on half a core, the first two took keystroke p99 from 4,424 to 131 ms at the same goodput. **The targets
of 20 ms and 2 Gbit/s are missed, and under the new rate controller both figures are [worse](#open) than that.**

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

## Open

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
