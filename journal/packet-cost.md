# Cost per packet

**Decision: keep the plain epoll loop, never delay a keystroke or a reply, and merge only bulk runs that more cells
follow.** On the slice a relay does 1.15 Gbit per CPU-second against 1.06 at `05f4764`, and a forwarder with no protocol
2.4. **The target of twice is missed.** Polling every 0.45 ms saves 19% of the CPU time for 2.3 ms or more per keystroke,
io_uring and lazily read bulk sockets save nothing, and deferring acknowledgements and video saves about 5%. Merging
pays for slow uploads, by 27% at relays and 41% at connectors. [Fourth round](#fourth-round) has the current figures.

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

## The packets that remained

Interactive cells per second in the whole slice, scaled from a run at a fifth of its size:

| Keystrokes and echoes | Lone `Ack`s of keystrokes | Of echoes | Of transfers | Opens, requests and closes |
|---|---|---|---|---|
| 5,200 | 1,200 | 1,450 | 1,600 | About 3,700, or 7 a stream |

- The lone `Ack`s follow from reporting `confirmed_offset` within 2 RTT + 200 ms.
- A second epoll set for bulk connections, polled only when the worker is awake anyway, would save their wakeups. By the
  table of loops that is about 15%, for about 1 ms more per request. It was not built.

The first round ended with this:

**Keep epoll under tokio and never delay an interactive cell, and remove packets instead.** On the slice a
forwarder with no protocol at all reaches only 1.7 to 2.2 Gbit per CPU-second, and a relay 0.9 to 1.0. io_uring gains
nothing at that load, and polling every millisecond gains 41% for 2 ms at the keystroke's median and 13 ms at a
request's. **The target of twice the first figure is missed: the changes here have not yet moved it.**

# Second round

## Method

A scratch build counted every write by its contents, every session message by its signals, and every wakeup by the most
urgent thing that it found. Whole runs of one build differed by 10 to 30%, even on a virtual machine of their own. So
variants were switched every 2 s of the wall clock inside one run of about 70 s, on 16 vCPUs. Two phases with the same
settings then differed by 4%, which is the resolution of the *paired* figures below.

## Writes and wakeups by cause

Per second, on the slice:

| Writes | Relay, before | After | Connector, before | After |
|---|---|---|---|---|
| Interactive cells, of which keystrokes and echoes are 2,025 and 530 | 4,768 | 4,515 | 1,074 | 1,025 |
| Short lane: video frames and replies | 2,360 | 1,658 | 648 | 723 |
| Bulk lane | 626 | 328 | 151 | 77 |
| Pings and pongs | 791 | 791 | 20 | About 15 |
| Only a `Report` | 218 | 150 | 59 | 49 |
| Only credit | 250 | 206 | 18 | 9 |
| Gossip, keepalives | Under 15 each | | Under 8 each | |
| All link writes | 9,086 | 7,784 | 1,981 | 1,919 |

A relay also made 8,502 reads, of which 602 had only a `Report`. A connector made 1,889 link reads, and 1,026 writes and
1,609 reads on services' sockets.

| A wakeup found | Relay, before | After | Connector, before | After | All clients, before | After |
|---|---|---|---|---|---|---|
| Interactive cells | 3,580 | 3,370 | 1,322 | 1,220 | 5,378 | 5,108 |
| An application's socket | | | 1,046 | 1,005 | 4,938 | 4,976 |
| Paced cells | 1,193 | 1,037 | 246 | 153 | 10,314 | 4,928 |
| A ping or pong | 453 | 397 | 13 | 12 | 6,099 | 6,223 |
| Other frames | 386 | 189 | 89 | 60 | 1,356 | 972 |
| Only a timer | 260 | 44 | 70 | 40 | 31,509 | 16,848 |

The relays took 2.8 cores, and the target is 1.5. Keystrokes and heartbeats alone, without any other traffic, took 0.9.
Of a relay's time, about 20% is the interrupt that wakes the receiver, 11% its TCP input, 15% the rest of the send, 8%
receives, 7% `epoll_wait`, 6% copies and cryptography, and 29% other user code, in which no function has 2.5%. Profiling
one process adds a timer to each of its context switches, and had put 18% in `epoll_wait`; these shares are system-wide.

## What each change gains alone

| Paired, CPU time | Relays | Connectors | Price | Verdict |
|---|---|---|---|---|
| A video frame or reply leaves the pacer in one write | -13% | -10% | | Kept, as [bursts by measured capacity](congestion-control.md) |
| Delayed `Ack`s wait up to 9 ms per hop for another write | -1%, -5% | 0%, -4% | A `Progress` that gives no RTT | Removed; `1e7ea1a` has it |
| So does the data of a stream that has received nothing for 1 s | -2%, -3%, -7% | +2%, -1%, -5% | 27 ms of jitter for video | The same |
| Both together | -8% | -5% | | |
| Bulk sockets between nodes wake the loop only from 48 KiB, and are read every 1 ms | -1% | 0% | Request median 4.5 to 6.5 ms | Rejected |
| Every 4 ms | -7%, with 6% less traffic | -6% | 4.5 to 10.3 ms | Rejected |
| Relays sleep 0.2 ms after each round | -8% | -7% | Keystroke median +1.2 ms | Rejected |
| 0.45 ms | -19%, -19%, -23% | -3 to -10% | +2.2 to 2.9 ms | Rejected |
| 0.95 ms | -31%, -35% | -10%, -15% | +4.3 to 5.0 ms | Rejected |
| `timerfd` for all deadlines within 25 ms, so that `epoll_wait` has no near timeout | 0% | +1% | | Rejected |

The first row was measured with a forced burst of 128 KiB, and the rejected rows with patches of a few lines that were
not kept. The pacer had cut a 10 KB frame into 2.3 writes on each client's link, with a `Report` for every frame. Its
rework also brought request p99 from 32 ms back to that of `05f4764`.

Even the 0.95 ms sleep leaves 1.7 cores, and it alone would use all of the 5 ms that a keystroke may take. So these
options cannot meet both targets of the slice at once.

**Wrong guess: lone acknowledgements are the largest waste.** They are a quarter of the interactive cells, but only half of
them could wait. The rest grant credit, even for video.

**Wrong guess: the flat user time is TLB misses.** A heap that asks for huge pages gave 1.19 and 1.18 against 1.18, and
link-time optimization 1.18 against 1.19, in single runs.

| Other change | Gain alone |
|---|---|
| A timer follows a deadline that moves later, `75cd9ec` | With the next row, a client's timer wakeups fell from 5.2 to 3.1 a second. They were not separated |
| A client's housekeeping shares its heartbeat's wakeup, and periodic link credit waits for a pong | 30 of a relay's 7,800 writes. Not kept: several simulator tests that are near their limits failed with it. The "after" counts include it |
| A FIN from the application triggers the check of its socket, and a session without streams checks no download, `41a3f74` | By the counts, 3 of the 12 interactive messages of a transfer through SOCKS5. Not timed |
| A channel's log is a queue of blocks, `b98cff7` | The slice's connectors took 214 MiB instead of 363, against 190 at `05f4764`. With 200 transfers a second on 2,000 sessions, 35 MB instead of 130, and copies fell from 10% to 3% of the profile |

## Slow uploads

Loopback hides the worst case. A client on a 5 Mbit/s link sends single packets, and each crossed three relays and the
connector alone, at 0.17 Gbit per CPU-second also at `05f4764`.

**Wrong guess: a stream that receives nothing is one that nobody waits for.** That rule marked no upload, because services
acknowledge them. The rule that stayed (`ff92fc8`) needs nothing from the endpoints: a bulk run is deferrable if more cells
follow it in its lane, as with `MSG_MORE`. The last run takes the held ones along, so a lane's last byte is no later.

| `scenarios/slow-uploads.toml`, Gbit per CPU-second, three runs on 4 busy vCPUs | Without | With |
|---|---|---|
| Relays | 0.192 (0.186-0.223) | 0.243 (0.232-0.243) |
| Connector | 0.178 (0.170-0.200) | 0.252 (0.246-0.259) |
| Clients | 0.074 (0.063-0.074) | 0.062 (0.059-0.064) |

Goodput was the same. An earlier single pair gave +37%, +49% and -1%, so the clients' loss may be noise.
The entry relay still wakes for each packet, and so it does to pace a download.

## Full cores and many circuits

With 5,000 backlogged circuits, 63% of a relay's paced runs had fewer than 16 cells. Each hop cuts them at the ends of its
records, of its accounts' turns and of their circuits' turns. Giving an account's whole long turn to one circuit gave 6.88,
6.26 and 5.68 Gbit per CPU-second in `many-circuits.toml`, against 5.92, 6.67 and 5.94, so it was not kept. Those runs had
little backlog, and it may still help where there is much.

## Against `05f4764`

`docs/performance/relay.md` at `a4364f9b` has the main figures. The measured build also had the two
housekeeping changes above and a draft of the port controller. Two scenarios ran at once, on the halves of 32 vCPUs. From
the same three alternating runs:

| | Now | `05f4764` |
|---|---|---|
| The slice's clients, cores | 1.48 (1.38-1.84) | 1.50 (1.49-2.03) |
| Largest client process, MB | 195 | 169 |
| One download, Gbit per client CPU-second | 10.4 (6.6-11.3) | 8.0 (7.2-8.3) |
| Many circuits, Gbit per relay CPU-second | 5.94 (5.92-6.67) | 5.94 (5.89-6.05) |
| Idle relay, percent of a core | 5.8 (5.8-6.5) | 6.0 (5.8-7.1) |
| Its RSS per link, kB | 9.7 | 8.0 |
| 100 kB request by SOCKS5, median and p99 in ms | 4.5, 7.2 | 3.9, 15 |
| Port forward | 2.7, 4.6 | 3.1, 16 |
| HTTP CONNECT | 3.8, 6.7 | 3.9, 17 |
| Plain HTTP | 3.3, 5.5 | 3.1, 17 |
| `weir connect` | 7.4, 9.9 | 6.5, 17 |
| Library | 4.4, 12 | Not measured |
| Echo on an idle network, median in ms, three further runs | 0.87 (0.72-0.98) | 0.71 (0.59-1.14) |

The echo's ranges overlap, but it was slower in every series, and the cause was not found. With 16 downloads, one worker in
the connector gave relays 12.2 (10.0-13.5) Gbit per CPU-second at 8.4 Gbit/s, and the default gave 10.9 at 9.9. A fifth of
such a relay's time is the kernel zeroing pages for its sends.

# The figures of 0.1.0

These were the relay's page of the manual. Tor, the workers and the echo beside bulk streams have not been measured since.

Figures are from loopback on Linux 7.3, with every byte verified, as the median and range of three runs unless stated.
The machine has 32 vCPUs of an otherwise idle virtual AMD EPYC Zen 3, which has no AVX-512. Throughput is Gbit of payload
per CPU-second. Every circuit crosses all three relays, so the busiest relay is the worst of the three positions. The
peers are HAProxy 2.6.12, as a chain of three TLS hops, and Tor 0.4.9.11.

| Case | Target | Measured | |
|---|---|---|---|
| Against HAProxy, 16 streams | 2 × | 2.02 and 2.05 ×; single runs 1.90 to 2.66 | At the target, within the spread |
| Against HAProxy, one stream | 2 × | 1.74 and 1.81 × | Missed |
| Against Tor, 16 downloads | 10 × | 8.9 × | Missed |
| Against the roofline | 70% | 57 to 66% of 12.5 | Missed |
| 30,000 circuits, skewed traffic on 5,000 | 70% of 16 circuits | 55% (54 to 57) | Missed |
| 2, 4 and 8 workers | 80% of linear | 88%, 69% and 38% | Not shown from 4: the machine is the limit |
| Through one relay | 8 Gbit/s | 11.4 with 2 workers | Met |
| Echo beside bulk, a CPU for each node | At most 5 ms added at p99 | 2.3 ms (2.1 to 2.5) | Met |
| The same without pinning | | 2.7 ms (2.3 to 3.2) | Met |
| 30,000 idle circuits with open streams, on 10,000 links | 15% of a core | 13.2% (12.8 to 14.5) | Met |

## Throughput per core

| Case | Weir | HAProxy | Tor | Weir / HAProxy |
|---|---|---|---|---|
| One download | 7.75 (7.68 to 7.93) | 4.27 (3.34 to 4.39) | 0.62 (0.49 to 0.64) | 1.81 |
| 16 downloads | 8.26 (7.89 to 8.49) | 4.02 (3.10 to 4.29) | 0.93 (0.85 to 1.02) | 2.05 |
| One upload | 7.14 (6.96 to 7.90) | 4.11 (4.10 to 4.65) | | 1.74 |
| 16 uploads | 8.19 (6.88 to 8.26) | 4.05 (3.62 to 4.11) | | 2.02 |

Tor's single download moved only 0.04 to 0.07 Gbit/s in the 3 s window, so no ratio is taken from it.

```sh
cargo build --release -p weir -p weir-load -p weir-roofline
target/release/weir-load bench --duration 3s --case bulk-down-single --case bulk-down-16 \
    --case bulk-up-single --case bulk-up-16 --system weir='target/release/weir dev' \
    --system haproxy=HAPROXY_LAUNCHER --system tor=TOR_LAUNCHER > bench.json
scripts/plot-relay < bench.json > relay.svg
target/release/weir-roofline
```

A launcher is any command that follows the [`network.json` contract](../docs/testing.md). The peers use the
kernel's default congestion control, here BBR, and Weir selects Reno, which costs it about 10% less CPU.
[journal/baseline.md](baseline.md) compares these figures with Weir's first version.

The roofline, from the same series, is 657 ns per KiB: kernel TCP 411, TLS 109, one layer 115 and one copy 22. That is
12.5 Gbit/s (10.1 to 13.3).

These workloads fill large writes. With many slow clients, requests and keystrokes, a relay is bound by the number of
packets: 1.2 to 1.3 Gbit per CPU-second in two runs with 40 clients at 0.4 Gbit/s, on 7 vCPUs of a busy Zen 5.

## Many circuits

`scripts/relay-benchmark circuits` opens 30,000 circuits from 30 clients, and then starts 900 transfers per second with
Pareto sizes on the 5,000 circuits of five clients. The mean relay does 4.29 (4.25 to 4.47) at 3.0 Gbit/s, against 7.69
(7.58 to 8.30) with 16 busy circuits. The difference is cache misses on circuit state, and smaller writes. On the busy
Zen 5, where the load exceeded the machine's capacity and thousands of circuits were backlogged, it fell to 1.4 to 2.6.

## Workers

`scripts/relay-benchmark workers` gives all three relays the same number of workers. Relays, endpoints and the generator
share the 32 vCPUs. The control is as many separate networks of one worker each, which share only the machine. It scales
no better, so this machine cannot show the limit of the workers.

| Workers | Gbit/s through each relay | Control, Gbit/s in total | Gbit per CPU-second | Control |
|---|---|---|---|---|
| 1 | 6.4 (6.1 to 6.7) | | 6.87 (6.36 to 7.07) | |
| 2 | 11.4 (10.7 to 11.7) | 11.4 (10.6 to 11.4) | 5.96 (5.55 to 6.12) | 5.87 (5.48 to 5.95) |
| 4 | 17.9 (16.5 to 18.5) | 15.8 (13.1 to 16.8) | 4.86 (4.86 to 5.04) | 4.83 (4.68 to 4.91) |
| 8 | 19.3 (16.5 to 20.5) | 17.7 (17.5 to 19.5) | 4.46 (4.23 to 4.60) | 4.54 (4.40 to 4.71) |

## Echo when the CPU is the bottleneck

`scripts/relay-benchmark echo` sends keystrokes beside eight unshaped downloads, and needs 10 CPUs. It pins each node to
a CPU, as separate hosts would; `--no-pinning` leaves that to the kernel. The first table has the worse column of each row.

| Added p99, ms | Downloads by the same client | By other clients |
|---|---|---|
| Pinned | 2.3 (2.1 to 2.5) | 1.7 (1.6 to 2.4) |
| Unpinned | 1.6 (0.8 to 3.1) | 2.7 (2.3 to 3.2) |

The unpinned figures rely on the 0.3 ms time slice that `weir` requests, which needs Linux 6.12. While the virtual
machine's host was contended, they were 11 to 18 ms.

## Idle cost

`scripts/scale idle-streams` gave the figure above, for the busiest relay. A link that carries a stream exchanges a
heartbeat every second, and half of the 10,000 do; the others are the clients' second entries. The test's clients share a
timer grid, so their heartbeats arrive in batches, and independent clients would cost more wakeups. Without open streams the
interval is 25 s, and 30,000 circuits on 10,000 links took 6% of a core in one run of `scripts/scale idle` on the busy Zen 5.

In one run, a relay's RSS rose from 18 to 48 MiB with 30,000 circuits, and was 19 MiB 15 s after their clients were
killed.

# Third round

No change was kept. Figures are from a quiet 32-vCPU virtual AMD EPYC Zen 3 without LTO, and profiles from a busy Zen 5.

| Target | Measured | What the profile leaves |
|---|---|---|
| Relay, 1.6 Gbit per CPU-second on the mix | 0.91 at 0.4 Gbit/s | 43% kernel, and no function of Weir above 2.3%. Reaching 1.6 means removing three quarters of all other time, or delaying keystrokes to share wakeups |
| Connector, twice 0.2.0 on the mix | 0.55 at 0.4 Gbit/s; 0.2.0 was not run beside it | 39% kernel, and no function of Weir above 1.8% |
| Connector and client, 1.5 times HAProxy on bulk | 4.2 to 5.3 and 3.6 to 4.6; HAProxy was not run beside it | 46% and 44% kernel. The connector must lose 44% of its time, and has 14% in copies, 4% in `malloc` and 7% in ciphers |
| 20,000 opens a second | 3,100 to 6,300 over three links; up to 12,600 on four cores over twelve | 64% kernel, of which entering system calls and finding their descriptors is 2.3%. At 315 µs an open, the target needs 6.3 cores |

**Wrong guess: page faults from glibc's trimming cost the endpoints a fifth.** One run with `MALLOC_TRIM_THRESHOLD_` at 64 MiB and
`MALLOC_MMAP_THRESHOLD_` at 32 MiB gave 6.45 against 5.30 at the connector. Three pairs side by side gave 4.19, 4.01 and 4.08 against 4.18, 4.24 and 4.14.

## Not reached

- With eight workers and 512 loops of library clients, four of six runs opened only 1,300 to 1,800 streams a second, on less than one core of the connector.
  The other two reached 9,700 and 12,600. The cause was [found later](fair-admission.md#the-mark-that-stayed).
- A download is copied from its send buffer to the session's log, and from there to its cells. A log that shares the send buffer's blocks would save one copy.

# Fourth round

**Two small changes were kept, and no efficiency target was reached.** [The manual](../docs/performance/relay.md) has the figures. Profiles are system-wide, at `a4364f9b`, on 6 vCPUs of a
busy Zen 4, apart from the opens, which are from the quiet Zen 3.

| % of the process | User code | Its top function | Sends | Receives | Connect and shutdown | Of all that, the peer's TCP input |
|---|---|---|---|---|---|---|
| Relay, the mix | 55 | `memmove`, 5.2 | 27 | 10 | | 15 |
| Connector, the mix | 56 | `memmove`, 4.8 | 17 | 9 | 4 | 13 |
| Connector, downloads | 46 | `memmove`, 12 | 22 | 24 | | 11 |
| Client, downloads | 52 | `memmove`, 9.2 | 32 | 12 | | 9 |
| Connector, opens | 37 | `memmove`, 1.1 | 18 | 3 | 23 | 28 |

| Target | Measured | What stands in the way |
|---|---|---|
| Relay, 1.6 on the mix | 0.91; roofline 2.33 | Wakeups and packets. One worker reaches 1.75 at four times the load, where packets share them. 1.6 needs 43% less time, and no function of Weir has 3% |
| Four workers, 1.1 times one | 1.05; 1.49 at 1.6 Gbit/s | The second thread's wakeups. With splitting off it was 1.06, at a keystroke p99 of 8.6 ms against 4.1. A split from 97% load instead of 85% saved nothing: 1.07 Gbit per CPU-second either way. One run each |
| Connector, twice 0.2.0 on the mix | 1.09, 0.95 and 1.02 against 1.28, 1.20 and 1.26, busy, where only 0.2.0 had LTO | It must lose 60% of its time, and all user code is 56% |
| Connector and client, 1.5 times HAProxy | 0.82 and 0.99 on downloads; 1.02 and 0.54 on uploads | The connector must lose 45% of its time, which is all its user code. The client must lose 34%, and has 36% in user code beside its ciphers |
| 20,000 opens a second | 17,900, 18,600 and 20,200; 8,300 and 13,900 on another host | 310 to 333 µs an open, or 6.4 cores, of which 63% is the kernel. A session stays with one worker, and a closed loop piles up at the busiest: with 16 sessions one thread ran at 99% and others at 60 to 94% |

At full size, `ss` on two relays shows that 32 to 36% of their segments are bare TCP acknowledgements. Linux acknowledges every second small segment that no reply follows, and a link between
relays carries too few for replies to take them along. Nothing was tried against that.

| Change | Gain alone |
|---|---|
| A socket's send queue is measured at its reviews, and charged by estimate between them | An entry relay on a hotel link made 595 `getsockopt` calls a second for 558 writes. The unit test makes at most 22 for 500. They were 0.9% of a relay's profile, so no CPU gain was separable |
| A stream's socket is created non-blocking, and `TCP_INFO` is read only after an error | Three system calls of about 39. Not timed |

On the hotel link, the three roles took 18 to 26% more CPU time than 0.2.0 in two busy pairs, where only 0.2.0 had LTO. Writes and reads were within 6% of its counts. The differences were
those `getsockopt` calls, and 3 to 23% more context switches.

**Wrong guess: the 39 system calls are what an open costs.** The 20 that only set or read options are about 4% of it.

Not repeated on a machine that could hold them: `many-circuits.toml`, `memory-release.toml`, `interfaces.toml` and `idle-cost.toml`. The first two overloaded six busy vCPUs, with 111 and 3,897 errors. Two repeats of the second had 4,053 and 3,704 opens refused as `busy`, and `a4364f9b` between them 3,885 and 2,185.

# Fifth round

**No efficiency target was reached, and only path selection changed.** Release builds alternated three times on 32 vCPUs of an AMD EPYC that ran nothing else. Its host withheld
41, 12 and 5 s of CPU time from the runs of `ce7f238e`, which alone included the opens, and under 1 s from the others.

| | `a4364f9b` | `ce7f238e` |
|---|---|---|
| 16 downloads, Gbit/s | 7.98, 7.39, 6.87 | 6.90, 6.28, 7.31 |
| The busiest relay's Gbit per CPU-second | 8.32, 7.73, 7.05 | 7.14, 6.45, 7.57 |
| 16 uploads, Gbit/s | 7.63, 7.55, 5.97 | 7.21, 7.51, 6.93 |
| The busiest relay's Gbit per CPU-second | 7.88, 7.71, 6.30 | 7.50, 7.73, 7.08 |
| The mix at 1.6 Gbit/s, Gbit per relay CPU-second | 1.94, 1.95, 1.99 | 1.90, 1.84, 1.91 |
| Its added keystroke p99, ms | 3.7, 3.6, 3.5 | 4.0, 4.4, 4.0 |
| `parallel-opens.toml`, opens a second | No such scenario | 8,005, 16,933, 17,413 |

The fixes between the two cost about 3% of a relay's efficiency on the mix and 0.4 ms at p99. The median for downloads is 7% lower, within the ranges.

| Target | Measured | What stands in the way |
|---|---|---|
| 20,000 opens a second | As above. No run had [the stall at 1,300 to 1,800](fair-admission.md#the-mark-that-stayed) | 331 µs an open on 5.7 cores. The kernel has 63% of the profile, and no function of Weir 1% |
| Relay, 1.6 on the mix | 1.9 at four times a relay's share. The share itself was not measured again | [Wakeups](#fourth-round) |
| Relay, twice HAProxy on bulk | 1.78, 1.99 and 2.12, without LTO | Kernel 44%, ciphers 15%, and the copies into and out of the queue 15%. Only forwarding without a queue would remove one |

| Change | Gain alone |
|---|---|
| A run that starts within a keystream takes it from a reused buffer, without clearing 4 KiB and copying twice | None: 1.94, 1.86 and 1.71 times HAProxy. Those calls were 2.5% of the profile. Not kept |
| Path selection looks up each relay once, and not for each pair | Not measured. It had about 3% of the profile below, and lookups by name another 4% |

600 idle clients in one process, with 60 relays and 3,600 streams, took 24% of a busy core. The profile is flat: kernel 25%, tokio 11%, libc 11%, signatures of statuses and handshakes 4%,
and no function of Weir above 1.8%. A cache of verified statuses was not built, since it would serve only a process with many clients, which is a test's.
