# The forwarding path

**Decision: read and write up to 256 KiB per call, queue cells in prefetched blocks, let credit join other writes, and
keep glibc's allocator.** With 16 downloads, 256 KiB gave 4.23 Gbit per CPU-second against 2.77 at 32 KiB, and 512 KiB
would have added a tenth for 1.5 ms more per keystroke.
Call size and the record cipher decide most of the throughput. The first round below found
nothing else that stood out from the spread of the runs; [the second](#the-second-round) compared profiles as well.

## Problem

A relay reached 1.6 to 1.9 times HAProxy's Gbit per CPU-second against a target of 2, and a keystroke beside bulk that
saturated the CPU gained 11 to 21 ms at p99 against a target of 5. The profile of 16 downloads on Zen 5 was 39% kernel,
18% AES-GCM, 13% AEGIS, 8% copies and 12% protocol logic per cell.

## Method

The `bulk-down-16`, `bulk-up-16` and `bulk-down-single` workloads with 2 to 3 s windows, on an otherwise idle virtual
machine with 32 vCPUs of an AMD EPYC Zen 3 (VAES, no AVX-512). Two networks ran at a time, on 16 vCPUs each. Variants
were selected by environment variables in a temporary build, and took turns. Values are Gbit of payload per CPU-second,
the mean of three relays, as median (minimum-maximum). The same variant differs by up to 15% either way between runs.

- **Series A:** AES-GCM from aws-lc, prefetching, no pinning, three runs of each variant and nine of the default.
  HAProxy in the same series: 3.86 (3.71-4.01), 4.06 (4.00-4.25), 4.21 (4.10-4.82), in the order of the tables' columns.
- **Series B:** AES-GCM from [ring](tls-records.md#cpus-with-vaes-and-no-avx-512), each node pinned to a CPU, six runs.

## Batch size

Series A. The last column is the median round trip of a keystroke beside eight downloads by other clients.

| Bytes per call | 16 downloads | 16 uploads | One download | Keystroke, ms |
|---|---|---|---|---|
| 32 KiB | 2.77 (2.75-2.80) | 2.79 (2.74-2.96) | 3.62 (3.52-3.81) | |
| 64 KiB | 3.13 (2.88-3.36) | 3.49 (3.35-3.53) | 4.17 (4.02-4.23) | 1.2-1.3 |
| 128 KiB | 3.79 (3.74-4.03) | 3.92 (3.68-4.03) | 4.90 (4.70-5.60) | 1.9-2.1 |
| 256 KiB | 4.23 (3.90-4.58) | 4.35 (3.86-4.96) | 4.83 (4.19-5.48) | 2.5-2.6 |
| 512 KiB | 4.75 (4.56-5.37) | 4.71 (4.21-5.00) | 4.90 (4.86-6.00) | 4.0 |
| 1 MiB | 5.01 (4.61-5.34) | 4.68 (4.35-4.86) | 5.21 (4.34-5.31) | |

A keystroke waits for part of a round at ten places, so 512 KiB would buy 10% with 1.5 ms. 256 KiB stays.

## The keystroke's tail is the kernel's scheduler

**Wrong guess: the added p99 came from the length of a round.** It was 5 to 12 ms at every call size, and once 25, while
the median followed the size. With each node pinned to its own CPU, as on separate hosts, the same case adds 2 to 5 ms.
Unpinned, a process that a loopback packet wakes is presumably queued behind a saturated one for a time slice, although
other CPUs are idle. Only the effect of pinning was measured, not that mechanism.

## Variants of the round

Series B. The last column is the loaded p99 of a keystroke; unloaded it was about 1.4 ms.

| Variant | 16 downloads | 16 uploads | One download | p99, ms |
|---|---|---|---|---|
| With prefetching | 5.42 (4.27-5.81) | 4.65 (4.20-5.61) | 5.62 (5.31-6.53) | 5.2 (4.3-5.8) |
| Without prefetching (kept) | 5.46 (4.25-5.70) | 4.80 (4.11-5.33) | 5.91 (5.44-6.23) | 5.5 (4.6-6.7) |
| Writes that hold only credit wait for the end of the round | 5.29 (4.41-6.35) | 5.42 (4.27-6.29) | 6.38 (5.52-6.72) | 4.7 (4.0-5.6) |
| Phases: read 512 KiB and then write, one large call per round | 5.01 (4.42-6.05) | 5.16 (4.50-5.52) | 5.82 (4.58-6.11) | 4.2 (3.4-5.4) |
| Both | 5.52 (4.61-5.91) | 4.96 (4.33-6.05) | 5.58 (4.97-6.47) | 4.3 (3.9-5.2) |
| Both, and pings at most every 3 ms instead of 1 | 5.28 (4.92-5.64) | 4.62 (4.32-5.88) | 6.13 (5.51-7.09) | 3.6 (3.0-4.1) |

The last four rows include prefetching.

- **Prefetching** the next queued cell and the next spare buffer (commit `1f7e27c`) halved the share of `memmove`, from
  12.7% to 6.0%, and the two functions that prefetch rose by as much. The queue before a bottleneck holds megabytes, so
  its cells are cold whoever loads them. With 30,000 circuits it gave 3.45 to 3.60 against 3.30 to 3.52. It was removed.
- **Sealing out of place**, to fuse one copy with the layer, needs the `aegis` crate's incremental API. In a
  microbenchmark that took 286 ns per cell with AEGIS-128X4, against 99 for a copy and a seal in place.
- **Deferred credit and phases** lower the p99 by about 1 ms, and deferred credit may add 10% of throughput. Neither was
  adopted: the ranges overlap, and both delay credit or paced bursts, which was not measured on shaped links. They were
  prototypes behind environment variables and are not in the history.
- In series A, windows sized for at least 16 ms instead of 4, which quarters the credit frames, gave
  4.43 (4.16-4.62), 4.38 (4.15-5.23), 4.66 (4.56-5.08). Pings at most every 4 ms gave 4.34 (4.16-5.07), 4.13
  (4.06-4.54), 5.39 (5.12-6.04).

## Allocator

Series A, by `LD_PRELOAD` in every node.

| Allocator | 16 downloads | 16 uploads | One download |
|---|---|---|---|
| glibc | 4.23 (3.90-4.58) | 4.35 (3.86-4.96) | 4.83 (4.19-5.48) |
| jemalloc | 4.43 (3.91-4.65) | 4.40 (3.70-4.54) | 5.18 (5.05-5.23) |
| mimalloc | 4.38 (4.09-5.20) | 4.24 (4.11-4.67) | 4.68 (4.67-4.79) |

Cell buffers are recycled, so `malloc` and `free` are about 1% of the profile, and 3% with deep queues.

## Small writes

With realistic traffic a relay is bound by packets, not bytes. With 600 clients and 0.3 Gbit/s of transfers, videos,
requests and keystrokes on loopback, a relay forwarded 0.7 to 0.8 Gbit per CPU-second. Of 30,000 consecutive writes at each of two relays:

| Content | Share | Mean bytes |
|---|---|---|
| Interactive cells | 37% | 1,200 |
| Only a ping or a pong | 29% | 40 |
| Bulk cells | 18% | 35,000 |
| Only credit | 14% | 30 |

Deferred credit, from the second round, was then measured with 40 clients and 0.4 Gbit/s of such traffic, in two
alternating runs on a busy Zen 5. The later build has all of that round's changes and a newer pacer.

| Build | Writes below 1,000 bytes per MiB, six relays | Gbit per CPU-second |
|---|---|---|
| Before | 14.8 to 20.4 | 1.16, 1.24 |
| After | 9.3 to 15.8 | 1.27, 1.24 |

**Wrong guess: fewer control writes would show in the CPU time.** They fell by a third, but writes of 1 to 16 kB are
more numerous, and those rose from 18-30 to 23-33 per MiB. They hold keystrokes, requests and acknowledgements, which
must not wait. This remains open.

## Memory after a peak

A slot map never shrinks, so a relay kept the table of its 30,000 circuits. With the circuits boxed, its RSS 15 s after
the clients were killed is 19 MiB instead of 26 to 27, against 17 to 18 at the start (one run each).

Boxing a connector's sessions and streams showed no gain: 68 MiB against 62 before, and still 69 after 195 s. A connector
remembers an empty session for three minutes, and the heap is trimmed only when reservations fall, which is earlier. That
was the cause: see [memory-release.md](memory-release.md).

## The second round

**Series C** ran prebuilt binaries on the Zen 3 machine, two networks at a time on 16 vCPUs each, in random order, with
2 s windows. Values are the busiest relay's, over six runs. The host was contended: in four of the runs the vCPUs waited
60 to 104 s in total for it, and every system slowed. Each row adds one change to the row above.

| Build | 16 downloads | 16 uploads | One download |
|---|---|---|---|
| `5b98adc` | 4.27 (3.55-5.37) | 4.99 (3.12-5.09) | 5.38 (4.34-6.00) |
| [AEGIS records](tls-records.md#aegis), `7da1b89` | 5.60 (4.31-6.71) | 5.75 (4.29-6.51) | 5.97 (4.46-6.76) |
| Blocks, `29b71ff` | 5.70 (4.46-6.38) | 5.79 (4.50-6.29) | 6.42 (6.13-6.87) |
| Deferred credit, `494ff15` | 5.09 (4.78-7.13) | 6.31 (4.76-6.82) | 6.34 (5.63-6.63) |
| [Short time slice](event-loop.md#the-time-slice) | 6.56 (4.36-6.99) | 5.94 (5.63-6.87) | 6.22 (4.89-6.72) |
| HAProxy | 2.94 (2.23-3.43) | 3.32 (2.73-3.80) | 3.45 (3.21-3.67) |

Only the first step stands out there. The smaller ones were judged on a busy Zen 5 with 16 streams, by counts of system
calls and by the kernel's share of the profile, which rises when other work is removed and varies less than throughput.

| Change | Evidence | Verdict |
|---|---|---|
| Queues of blocks of up to 8 cells, and one scheduler selection per run | 7.91, 7.81 and 6.94 against 6.84, 7.08 and 6.80 | Kept |
| Credit waits for the next write until half a window is unreported | Writes below 1,000 bytes per MiB fell from 6.6-9.8 to 4.6-6.6, an estimated 3% of CPU time | Kept |
| Prefetch the next cell, `4eb75a9` | Kernel share from 52.2% to 54.1% for downloads, and from 50.1% to 51.8% for uploads; means of two runs | Kept |
| Also prefetch the next spare block | 55.9% and 51.8% | Kept |
| Fat LTO with one codegen unit | 5.54, 5.45 and 5.67 against 5.26, 5.44 and 5.62; kernel share 58.4% against 58.0%; 7 minutes for a clean build | Rejected |
| `SO_RCVLOWAT` on bulk connections | A saturated relay already makes 3.7 to 3.9 full reads per MiB, of 4 possible | Not built |
| Cut-through, with no queue | It removes the copy into the queue, 5% of the profile, and only where no queue stands | Not built |
| Queues that fit the L2 cache | At 6 Gbit/s, 1 MiB is 1.4 ms, less than a loaded round trip | Not built |

A block has exactly its cells' size, and its credit returns when its last cell leaves, so the memory bound needs no
slack. A queue below 16 cells stores single cells, which leaves small windows as they were.

After these changes the profile of 16 downloads is 58% kernel, 15% AEGIS for records and the layer together, 11% copies,
and 16% everything else.

**Delay.** One `weir-bench` run of `hotel` and `backbone` in each variant, on the busy machine, compared `5b98adc` with
`003dafb`. Goodput agreed within 2%, and the loaded median within 1.6 ms. The added p99 moved both ways by up to
14 ms. Four more runs of the worst case, `hotel` beside other clients' uploads, gave 31.6 ms (12.5 to 40.8) against 32.6
(18.9 to 47.6) before.

## Open: thousands of backlogged circuits

The gains above are per byte, so they lowered the ratio of 30,000 circuits to 16. With many circuits 16% of the profile
is cache misses on a circuit's state, about ten per run: the id table, the slots on both links, the circuit and its
queue. A round's data evicts them. There are also twice as many writes per MiB.

When the offered load exceeded what seven busy vCPUs could carry, 1,000 to 2,900 lanes were backlogged, those misses
were over a third of the profile, and a relay did 1.4 to 2.6 Gbit per CPU-second, against 4.3 in a run that kept up.

| Attempt | Gbit per CPU-second under that overload | Verdict |
|---|---|---|
| None | 2.64, 1.36 | |
| A scheduler quantum of 16 cells instead of 8 | 2.09, 1.98, 1.88 | No visible gain |
| Backlogged lanes wait for an expected link grant instead of each sending a floor cell, `661599d` | 2.18, 2.20 | No visible gain, and the profile did not change; removed |

**Wrong guess: floor cells were what broke the runs up.** The length of the runs was not measured, and that is the next
step. One structure per circuit, instead of one in the relay and one on each link, would remove several misses.
