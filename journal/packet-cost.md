# Cost per packet

**Decision: keep epoll under tokio and never delay an interactive cell, and remove packets instead.** On the slice a
forwarder with no protocol at all reaches only 1.7 to 2.2 Gbit per CPU-second, and a relay 0.9 to 1.0. io_uring gains
nothing at that load, and polling every millisecond gains 41% for 2 ms at the keystroke's median and 13 ms at a
request's. **The target of twice the first figure is missed: the changes here have not yet moved it.**

## Problem

A relay forwards 7 to 10 Gbit per CPU-second of bulk streams, and about 1 of the target mix (`scenarios/slice.toml`).

## Method

*Busy* figures are single runs on 10 vCPUs of a Zen 5 virtual machine whose other vCPUs were compiling. The same build
varied by 10% there, and by more later in the day, so they support counts and large effects only. *Quiet* figures are
three alternating runs on an otherwise idle machine with 32 vCPUs and no AVX-512, of which the slice had 16.

## The roofline

`weir-roofline` counts the packets that the mix needs, and measures a thread that only copies 284 bytes from one
loopback connection to another. Each of the slice's 8 relays forwards 0.40 Gbit/s and, per second:

| Keystrokes and echoes | Video frames | Heartbeats | Requests | Acknowledgements | Sum |
|---|---|---|---|---|---|
| 2,025 | 1,266 | 675 | 405 | 191 | 4,562 |

| Busy, 9 runs each | µs per packet | Gbit per CPU-second |
|---|---|---|
| At that rate, with wakeups | 44 (41-51); 34 (27-37) at 6,000 a second in a calmer series | 1.68 (1.46-1.94); about 2.2 |
| On a saturated core | 18.5 (14.3-20.0); 12.0 (9.8-15.1) in the calmer series | 3.33 (3.00-4.59); about 4.7 |

The bytes cost 30 ms a second, and the packets 150 to 200. Two thirds of a packet's cost are sleeping, waking the next
process and the cold caches that follow. On loopback the sender also runs the receiver's TCP input.

**Wrong guess: a relay wastes most of its time per packet.** It made 10,850 writes a second at 36 µs each, bytes and
protocol included, which is close to the bare forwarder. It sent 2.4 times the necessary number, though. Twice the
throughput means 90% of the roofline or more, on both counts at once.

## Event loops

µs per packet, busy, as median (minimum-maximum) of 9 alternating runs of `weir-roofline loops` at `9d6c8f4`. io_uring had
multishot receives, a buffer ring, registered descriptors, `DEFER_TASKRUN` and one system call per round.

| Loop | 6,000 packets/s | 24,000 packets/s | Saturated |
|---|---|---|---|
| epoll | 33.9 (27.2-36.5) | 22.1 (15.8-23.8) | 12.0 (9.8-15.1) |
| tokio | 34.5 (27.7-39.0) | 21.9 (17.9-23.7) | 12.6 (10.8-16.2) |
| io_uring | 36.6 (31.1-38.1) | 21.2 (16.7-22.8) | 10.4 (8.7-13.2) |
| epoll every 0.25 ms | 34.4 (29.4-35.2) | 17.3 (12.6-20.0) | 14.3 (9.4-16.3) |
| epoll every 1 ms | 21.5 (18.5-24.8) | 15.2 (11.8-19.0) | 14.8 (11.5-16.2) |

io_uring saves about 2 µs on a saturated core, within the spread, and nothing below saturation, so the relay was not
ported. The deadline was then tried in the real relay and connector, as a sleep after every round:

| Slice, busy | Relays, Gbit per CPU-second | Connectors | Keystroke median, ms | Request median, ms |
|---|---|---|---|---|
| No deadline | 0.98 | 0.78 | 2.1 | 5.6 |
| 0.3 ms | 1.16 | 0.79 | 2.3 | 8.8 |
| 1 ms | 1.38 | 0.88 | 4.0 | 18.4 |
| No deadline, heap in huge pages | 0.93 | 0.76 | 1.5 | 4.2 |

It was rejected. It spends the project's first figure, keystroke delay, on the CPU time of a core that is 60% idle, and
a full core batches by itself. A link carries only about 0.5 interactive cells a millisecond, so the gain is all in
wakeups and none in shared writes.

## The profile

One relay at `1f04124`, busy: sends 40%, of which 13 points wake the receiver; `epoll_wait` and sleeping 12%; receives
7%; cryptography 2%; copies 3%; other user code 29%. That last part is flat, and its top is the first touch of each
structure.

| Change | Gain alone |
|---|---|
| [256-byte cells](cell-format.md) | None on the slice: 1.03 and 0.98 against 0.97, busy |
| Deferred credit no longer leaves with every attempt to send bulk cells, `a977ff2` | Not separable from the noise. Together with [pacing without pings](congestion-control.md), one relay's writes without a cell fell from 3,500 to 1,000 a second |
| The first item of each queue is inline, `2566a0f` | Not separable from the noise. It removes four heap accesses per keystroke |
| A connector's log waits 20 ms, its timers share a 4 ms grid, and its threads wait for a busy loop, `db95087` | Not measured alone. Before, the log's writer alone slept 165 times a second at each connector, of 3,100 context switches |
| A keystroke's `Ack` travels with its echo | Not measured. It addresses 1,200 of the 14,000 interactive cells below |

Quiet, with all but the last of these, sessions over subflows and a draft of the new rate controller:

| Slice | `05f4764` | Then |
|---|---|---|
| Relays, Gbit per CPU-second | 0.89 (0.88-0.95) | 0.84 (0.83-0.92) |
| Connectors | 0.84 (0.82-0.89) | 0.81 (0.81-0.87) |
| Keystroke p99 above the minimum, ms | 3.1 (3.0-3.3) | 3.3 (3.1-3.4) |
| Request p99, ms | 20 (19-20) | 37 (36-38) |

The keystroke p99 of 9 to 15 ms that prompted this work did not appear on the quiet machine. The busy one gave 5 to 11,
with the generator itself up to 5 ms late.

Bulk streams after all of those changes, against `05f4764` and HAProxy, three alternating runs:

| Downloads | Gbit per relay CPU-second | `05f4764` | HAProxy | Gbit/s | `05f4764` |
|---|---|---|---|---|---|
| 16, quiet | 7.24 (6.57-7.36) | 6.86 (6.82-7.75) | 3.76 (3.45-4.08) | 6.0 (5.4-6.3) | 5.8 (5.6-6.5) |
| 16, busy | 6.91 (5.75-8.16) | 7.06 (6.54-7.07) | 3.36 (3.00-3.57) | 4.8 (3.8-4.9) | 4.3 (3.9-5.4) |
| One, busy | 7.64 (6.57-8.36) | 7.07 (6.80-7.22) | 3.50 (3.48-3.50) | 5.2 (3.8-5.4) | 5.3 (5.3-5.8) |

The quiet ratios to HAProxy were 2.10, 1.75 and 1.80. What the small cells gained has gone into the sessions and the new
controller; which of the two was not measured.

In one busy run each, a relay with 30,000 circuits did 3.04 Gbit per CPU-second against 3.06 at `05f4764`, which is 40%
and 47% of its figure for 16. Opens on a ready circuit stayed at 5,300 a second, for 306 µs of a connector against 262.

## Open: the packets that remain

Interactive cells per second in the whole slice, scaled from a run at a fifth of its size:

| Keystrokes and echoes | Lone `Ack`s of keystrokes | Of echoes | Of transfers | Opens, requests and closes |
|---|---|---|---|---|
| 5,200 | 1,200 | 1,450 | 1,600 | About 3,700, or 7 a stream |

- The lone `Ack`s follow from reporting `confirmed_offset` within 2 RTT + 200 ms.
- A second epoll set for bulk connections, polled only when the worker is awake anyway, would save their wakeups. By the
  table of loops that is about 15%, for about 1 ms more per request. It was not built.
