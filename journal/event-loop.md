# Event loop and kernel TCP

**Decision: one tokio `current_thread` runtime per worker, on kernel TCP with CUBIC.** The event loop makes almost no
difference. The size of each call and the number of wakeups do. [packet-cost.md](packet-cost.md) repeats the comparison
on the target mix.

## Problem

The kernel is the largest term of the roofline. The candidates for reducing it were the call size, the congestion
control, `TCP_NOTSENT_LOWAT` (which the scheduler needs) and the event loop.

## The roofline

`cargo run --release -p weir-roofline` takes about 11 seconds. On a virtual AMD EPYC (Zen 5) with Linux 7.3, shared
with other work, three invocations on eight CPUs and one confined to a single CPU gave these nanoseconds per KiB, as
median (minimum-maximum) of 21 alternating runs:

| Term | First | Second | Third | Single CPU |
|---|---|---|---|---|
| Kernel TCP, 64 KiB calls, CUBIC | 579 (452-829) | 647 (544-785) | 579 (547-611) | 362 (330-391) |
| [TLS open and seal](tls-records.md) | 210 (150-254) | 238 (214-262) | 215 (208-222) | 207 (201-218) |
| [One layer](layer-cipher.md), keys preloaded | 170 (150-196) | 183 (166-207) | 164 (159-169) | 162 (158-167) |
| One copy | 20 (16-27) | 25 (19-28) | 21 (15-22) | 20 (15-21) |
| Sum | 979 (768-1306) | 1094 (942-1281) | 980 (929-1023) | 752 (705-797) |
| **Gbit/s per core** | **8.4** (6.3-10.7) | **7.5** (6.4-8.7) | **8.4** (8.0-8.8) | 10.9 (10.3-11.6) |

The first estimate, 10 to 11.5 Gbit/s, took the best runs. It holds here only for the best runs or when source,
forwarder and sink share a CPU, so that no data or wakeup crosses cores. The machine's speed drifts by tens of percent
within minutes: compare a relay only with a roofline measured at the same time.

## Method

`cargo run --release -p weir-roofline -- tcp --runs 9` and `-- event-loop --runs 9` at commit `24e8d2a`. One thread
copies between loopback connections without TLS, and other threads generate the load and verify every byte. Values
are that thread's CPU time, as median (minimum-maximum) of alternating runs. On loopback a send also runs the
receiver's TCP input path and wakes the receiver; a network interface has different costs.

## Call size, congestion control and TCP_NOTSENT_LOWAT

Nanoseconds per KiB; one connection pair, epoll, 512 MiB per run.

| Congestion control, `TCP_NOTSENT_LOWAT` | 16 KiB calls | 64 KiB | 128 KiB | 256 KiB |
|---|---|---|---|---|
| CUBIC, unset | 897 (784-1032) | 483 (430-582) | 445 (324-496) | 405 (284-460) |
| CUBIC, 16 KiB | 897 (693-1051) | 518 (434-578) | 441 (336-533) | 369 (307-413) |
| CUBIC, 128 KiB | 890 (758-1004) | 494 (424-591) | 416 (320-492) | 415 (295-447) |
| Reno, unset | 853 (688-1033) | 522 (433-666) | 439 (289-549) | 388 (283-443) |
| Reno, 16 KiB | 883 (690-1018) | 560 (395-621) | 446 (297-570) | 390 (284-454) |
| Reno, 128 KiB | 809 (680-952) | 541 (353-630) | 436 (312-555) | 365 (307-453) |
| BBR, unset | 1248 (910-1415) | 474 (379-849) | 444 (301-769) | 370 (329-635) |
| BBR, 16 KiB | 1245 (1046-1408) | 404 (365-643) | 398 (274-533) | 386 (371-431) |
| BBR, 128 KiB | 1257 (1042-1516) | 444 (321-819) | 360 (265-752) | 377 (334-450) |

- **Call size is the largest effect.** One TLS record per call costs about 400 ns per KiB more than 64 KiB calls, and
  256 KiB calls save about 100 more. An earlier series of five runs gave 987, 611, 545 and 499 for the first row.
- `TCP_NOTSENT_LOWAT` has no measurable cost here. The sink is not rate-limited, so this says nothing about the extra
  wakeups on a link that is the bottleneck.
- Reno costs the same as CUBIC.
- **Wrong guess: BBR costs twice as much as CUBIC.** It costs 40% more with 16 KiB calls. From 64 KiB its median is
  no higher, though its worst runs are. Its figures may be too low: pacing sends from a timer, which is not charged
  to the thread while it sleeps, and elapsed time exceeded CPU time by up to 30% with BBR only.
- **Set the congestion control before `connect` and `listen`.** A socket that is connected with BBR and then switched
  to CUBIC keeps BBR's cost, presumably because pacing stays enabled. With 16 KiB calls, in a series of their own:
  CUBIC 934 (804-1159), BBR 1389 (899-1710), switched 1341 (942-1544).
- **CUBIC may be unavailable.** This kernel defaults to BBR and has `tcp_allowed_congestion_control = reno bbr`, so
  an unprivileged process gets `EPERM` for CUBIC. Reno is always allowed.

## Event loop

Edge-triggered epoll; tokio with one task per pair; io_uring with `SINGLE_ISSUER`, `DEFER_TASKRUN` and one receive or
send in flight per pair. Multishot receive and provided buffers were not tried. Messages are 1 KiB, at most one per
pair at a time.

| Load, eight CPUs | epoll | tokio | io_uring |
|---|---|---|---|
| 1 pair, bulk, ns per KiB | 584 (399-680) | 582 (394-682) | 603 (406-844) |
| 1 pair, 1 message in flight, µs per message | 47.5 (30.5-51.6) | 47.1 (32.0-55.9) | 45.7 (29.9-53.8) |
| 1,000 pairs, 1 message in flight, µs | 49.4 (31.1-54.5) | 53.1 (37.2-60.2) | 48.8 (37.6-56.4) |
| 1,000 pairs, 1,000 messages in flight, µs | 17.7 (13.0-19.0) | 18.9 (14.4-20.6) | 19.3 (14.9-20.1) |

Sleeping and waking across virtual CPUs dominates those message figures, so the same cases ran with all threads on
one CPU:

| Load, one CPU | epoll | tokio | io_uring |
|---|---|---|---|
| 1 pair, bulk, ns per KiB | 278 (255-333) | 277 (255-319) | 305 (282-353) |
| 1 pair, 1 message in flight, µs per message | 11.9 (11.5-14.2) | 12.3 (11.9-14.4) | 12.7 (12.2-15.3) |
| 1,000 pairs, 1 message in flight, µs | 14.5 (12.8-19.4) | 15.6 (13.7-19.5) | 14.3 (13.5-18.2) |
| 1,000 pairs, 1,000 messages in flight, µs | 11.4 (8.8-12.6) | 12.0 (9.3-13.9) | 7.8 (6.9-12.0) |

## Why tokio

- It equals raw epoll on bulk and costs at most 8% more per message, and it supplies timers and tasks.
- io_uring wins one case, many ready connections on one CPU, by 35% against tokio. The gain disappears with the load
  on other CPUs. As written it also dedicates a receive buffer to every idle connection.
- An isolated message costs 18 to 53 µs on eight CPUs, as much as 18 to 53 KiB of relayed bulk, whichever loop
  handles it. A budget of 15% of a core for 10,000 idle links therefore covers only 3,000 to 8,000 such messages per
  second. Heartbeats need long intervals and should be sent in batches from one timer.

## In the relay

A saturated relay spends 0.5% of its time in `epoll_wait` and 0.3% in `do_syscall_64` itself, against 49% inside `sendto`
and `recvfrom` (Zen 5, 16 downloads). io_uring runs the same TCP code, so it could save about 1%, and the relay was not
ported to it.

The kernel's congestion control on every link, in Gbit per relay CPU-second
([series A](forwarding-path.md#method)):

| Algorithm | 16 downloads | 16 uploads | One download |
|---|---|---|---|
| Reno, the default until a loss | 4.23 (3.90-4.58) | 4.35 (3.86-4.96) | 4.83 (4.19-5.48) |
| CUBIC | 4.58 (3.84-5.01) | 4.59 (4.10-4.94) | 5.16 (4.78-5.30) |
| BBR | 3.98 (3.67-4.04) | 4.05 (3.70-4.48) | 4.30 (4.24-5.36) |

BBR costs about 10%. CUBIC is within the spread of Reno, so [delay](congestion-control.md) decides between them.

`weir-roofline` has changed since the first table. It measures the layer with the negotiated cipher and a hot key, and
copies one cell at a time: its single 64 KiB copy took 350 ns per KiB on Zen 3 instead of 21, presumably because
`rep movsb` is slow there at that distance between the buffers.

## The time slice

Without pinning, a keystroke beside saturating bulk gained 8 ms at p99, against 4 with a CPU for each node. If a woken
process [waits behind a saturated one](forwarding-path.md#the-keystrokes-tail-is-the-kernels-scheduler), a shorter slice
for the saturated one should help. Since Linux 6.12 `sched_setattr` grants one without privileges. Added p99 in ms, with
the two variants side by side ([series C](forwarding-path.md#the-second-round)):

| Slice | Run 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Default | 5.7 | 2.6 | 6.5 | 15.4 | 13.1 | 21.5 |
| 0.3 ms | 1.9 | 2.0 | 1.8 | 16.2 | 17.6 | 11.0 |

The host was contended during runs 1 and 4 to 6, which no setting in the guest can help. Commit `003dafb` adopts 0.3 ms,
and three later runs on a quiet host gave 0.8 to 3.2 ms. Calling `sched_yield` after each round was not built: beside
other busy processes it would give away the relay's share of the CPU.

## Heartbeats

`scripts/scale idle-streams` has 10,000 client links per relay, of which half carry streams and so send a heartbeat every
second. On a busy Zen 5 a heartbeat cost 37 µs: 52% in `sendto`, which on loopback includes the client's TCP input and its
wakeup, 5% in `recvfrom` and 7% in `epoll_wait`.

| Change | Effect |
|---|---|
| A pong carries a ping of the relay's own every 20 s instead of every 4, `b2321af` | Reads per write fell from 1.26 to 1.07 |
| Timers in a B-tree instead of a binary heap; housekeeping and metrics skip the circuits of idle links, `12bb8b7` | These were 12% of the profile. The gain was not measured separately |
| `SO_RCVLOWAT` above a heartbeat's size, with a timer to read heartbeats in batches | Not built: it would delay `Create`, `Credit` and `Destroy` too, and falsify delay samples |
| The kernel's acknowledgements as the sign of life | Not built: a stopped process's kernel still acknowledges |

The busy machine used 19 to 20% of a core between the two changes, and the quiet Zen 3 used 12.6 to 14.5% after both.

**Wrong guess: the cost is linear in the links.** The test's clients share processes and a 20 ms timer grid, so their
heartbeats arrive together: 5 per wakeup at 5,000 links, which took 12 to 13% before both changes, and 12 per wakeup at
10,000. Independent clients would wake the relay more often. That was not measured.

## Workers

Eight workers reached half of eight times one worker, but three relays, the endpoints and the generator share the 32
vCPUs. Scaling one relay alone does not avoid that, because every other node must carry the same bytes. The control is N
separate networks with one worker each, which share only the machine. [They do no better](packet-cost.md#workers),
in throughput or in cost per byte, so nothing that workers share is the limit.
