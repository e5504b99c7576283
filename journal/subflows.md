# A session over several subflows

**Decision.** A session is one reliable, ordered channel per lane, and a circuit is a subflow of it. A message without a
reply is repeated on a second subflow after about one RTT, and the session moves only on evidence from replies. In the
simulator, on a 38 ms path, no keystroke is more than 2 RTTs + 100 ms late under any of 11 faults in any position,
and a transfer pauses for 0.15 s after a kill and for about 1 s when its rate collapses. Before, a session left its
circuit only after a timeout: 2.5 to 3.5 s for a pause, and never for loss, delay or a throttled port.

## Problem

The first design had one active circuit and a standby. Each kind of failure needed its own detector, and a relay that
was slow but alive had none. Its state (`spare`, `previous_circuits`, activation epochs, overridden holds) also dated
some failures so early that streams were reset beside a ready standby.

## Where reliability lives

| Option | For | Against |
|---|---|---|
| Offsets per stream, and every message idempotent (the first design) | No shared log | Each message needs its own retransmission rule: `Open`, `End`, `EndAck`, `Probe`. Copies multiply the cases |
| Numbered packets with selective acknowledgements, as in QUIC | Any packet on any path | A reorder buffer at the receiver, which is memory that a peer controls. Not built |
| **One byte channel per lane, and no gap on any subflow** | No reorder buffer, no idempotence, one acknowledgement for all streams | A move repeats all that was in flight |

A subflow's lane is FIFO and loses nothing while it lives. If the sender gives each subflow the channel's bytes from
the acknowledged offset on, the receiver only ever drops a prefix and appends the rest. The cost of a move is bounded by
the session's window (`bulk-window.md`).

## When to hedge

The timeout is the smoothed RTT, 30 ms for a delayed reply, and four deviations clamped to between 15 ms and RTT + 50 ms.
The upper bound is what keeps a hedge within the target. An echo asks for no reply of its own: if it is lost, the
keystroke's hedge pulls it. That keeps a keystroke at one cell each way.

- **Hedging the whole backlog collapsed 128 kbit/s links.** All subflows wait in the same queue there, so each timeout
  doubled it. A subflow now repeats more than 2 KiB only after it has answered something that the preferred one has not.
- **A suspect subflow that kept sending** queued a cell per keystroke for a whole outage. It sends six messages, which
  lets TCP notice a loss, and then two a second.

## When to move

Keystrokes do not wait for a move, so a move can wait for evidence. Each recent move doubles the evidence for the next.

| Reason | Evidence |
|---|---|
| Unanswered | No reply for 250 ms beyond the timeout, while another subflow has answered a later message |
| Slower | A cumulative sum of paired RTT differences reaches 500 ms |
| Stalled | A quarter of a paced channel's data in flight is not acknowledged in time, while some subflow answers |
| Planned | A relay drains, is overloaded or degraded, or a clearly shorter path has been built |

What failed on the way:

- **Comparing smoothed RTTs** moved sessions on the noise of the access link's queue. A late reply now triggers a probe on
  the alternative, and only the difference of the pair counts.
- **Moving at the first stall timeout** moved 149 of 150 sessions on a crowded link, which starves a new circuit for a
  second. Waiting for the second timeout fixed that, and left a dead bulk connection at a 2.7 s pause. Now a transfer
  that has completed four intervals on its subflow moves at the first timeout, and a new one at the second.
- **Any acknowledged byte counted as progress.** A port cut to 200 kbit/s trickled for 2 to 5 s. An interval now ends only
  when a quarter of the data in flight has arrived.
- **The first slow interval excused the second,** since the timeout follows the longest recent interval: 1.7 to 2.4 s. One
  interval may now only double it, or quadruple it after a timeout.
- **A flapping subflow hid its stall.** With 300 ms of added delay it was suspect and ready in turn, and the stall was
  looked at only while it was ready.
- **On a lossy access link every subflow stalls,** and each move threw away the copies, the third subflow and the bulk
  connections' rates. After a late reply on an alternative, a session needs a repeated stall and four times the evidence.
- **An overloaded relay's notice moved a session** to a subflow through the same relay, which repeated a window of data
  under a bandwidth limit.
- **A 2.5 s timeout for a bypassed subflow** reported interruptions under the client's own flood. It is 10 s, and only
  for a relay that answers heartbeats and withholds cells.
- **A `Break` that arrived counted as a working path,** which resumed a client whose uplink was cut. Only a reply does.
- **`End` without a request for a reply** lost completed streams when its subflow failed.
- **Cancelling old dials** for new ones never finished a handshake over a satellite link.

## Two degraded paths

Drawing one fault for the preferred path and one for the hedge gave waits of up to 4.2 s in the simulator, and 5.8 s on
real processes. The client took both late subflows for its own access link, and then built the bypass through the
degraded entry, whose link still answered.

| Change, each on top of the last | Pairs of 210 with a keystroke over 500 ms after 3 s, or slow after 12 s |
|---|---|
| None | 12 |
| A second bypass within 10 s dials a third entry, and late alternatives sort behind the new circuit | 11 |
| An entry whose smoothed RTT has risen 100 ms more than the others' is chosen last. A mildly degraded relay sheds with fewer than four clients | 7 |
| The same by the latest pong, since one sample moves the average by only a quarter | 5 |

The longest wait is now 2.9 s, with 30% loss at one entry and the other paused.

After a region's return, sessions stayed on their detours for over two minutes, because reviews had backed off. That
showed as 44 to 125 ms of added p99 in the next three faults of `worldwide-faults.toml`. A session that is on a clearly
longer path than it has had now reviews every 12 s for ten minutes. The scenario's order was changed at the same time, so
the gain has no figure of its own.

## What a relay knows better

5% loss at a relay slows a transfer gradually, so no interval stands out, and a download has one RTT sample a second.
The relay sees it on all its links (`link-health.md`), and asks every circuit in use to leave. With a single client it
has only its own pings, and took 6 s or more in the simulator; 300 ms of delay took 1.8 s.

## Not built

- **Draining a subflow before a planned move,** in place of repeating its data. It trades a window of duplicates for an
  idle round trip, and needs its own timeout when the old path is slow.
- **Striping a transfer over several subflows.** It needs the reorder buffer, and the access link is the bottleneck.
