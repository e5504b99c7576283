# Access links: 0.3.0 against 0.4.0

**Decision: two rules that stopped a typist's copies were narrowed. The rate controller stays as it is, with the losses listed below.**

## Problem

Much of the link code had changed since `a4364f9b`, and a fivefold regression at 3% loss had been found by chance. So both builds ran the whole table alternately, on new seeds.
[The manual](../docs/performance/latency.md) has that table, with its ranges. Its `d23e8ab7` has the same link code as `c0483671`, which the other tables here use unless they name a build.

The real table showed no regression of that size. The simulator showed two, in cases without a transfer, which the table lacks:
[short replies on a ship](bugs/reply-stops-copies.md) and [several streams of small writes](bugs/small-writes.md). Both are fixed.

## Targets

The first four rows are from an independent emulator, at `d23e8ab7`, with 20 keys a second beside two transfers for 120 s. Its ship has 0.5% loss. Each cell has all three runs.

| Added p99 in ms, and goodput | Target for every seed | 0.3.0 | 0.4.0 | Verdict |
|---|---|---|---|---|
| Ship, downloads | 100 at 75% | 284, 647, 264 at 72, 69, 67% | 84, 88, 93 at 77, 76, 77% | Met |
| Ship, uploads | 100 at 75% | 171, 630, 191 at 69, 69, 74% | 89, **116**, 93 at **74, 69, 72%** | Missed |
| Policer, downloads | 15 | 18, 5, 28 | **24**, 3, 7 | Missed in one run |
| Strict policer, downloads | 15 | 2, 2, 21 | 2, 3, 4 | Met |
| A relay's full port with 40 ms of queue | 10 | 30, 30, 36 | **29, 27, 29** | Missed |
| Hotel, the user's own downloads; uploads, at `d23e8ab7` | No more than 11 | 9, 9, 9; 30, 10, 11 | 8, 8, 9; 10, 9, 9 | Met |

On the ship, copies leave 20 and 55 ms after their keystroke, so a masked loss alone takes up to half of the target, and [closer copies](lossy-long-links.md) cost goodput.
The policer's worst run and the port's delay were not traced.

## What is worse

| Case | 0.3.0 | 0.4.0 | What was tried |
|---|---|---|---|
| The user's own downloads on Wi-Fi (30 Mbit/s, 8 ms of jitter), Mbit/s | 24, 24, 24; in two other series 23, 24, 24 and 23, 24, 23 | 23, 24, 22; 21, 21, 21 at `afa9a0df`; 24, 22, 21 with contention | The simulator shows no difference. Six real runs on a busy host had medians of 21.9 and 21.2. Without the pause of growth, the faster correction or the reverse queue's test they had 21.5, 21.3 and 21.7, all within the noise |
| A download with 60 ms of jitter beside another program's upload, mean of 11 runs on a busy host | 2.5 Mbit/s (0.7 to 3.5) | 2.0 (0.7 to 3.9), in builds just before the final one. One run had six interruptions | Without the [reverse queue's test](acknowledgements.md), the simulator's mean of 16 seeds rises from 2.7 to 2.9. It stays, since acknowledgements would otherwise fill a narrow uplink. Without the upload, seeds already range from 1.8 to 4.2 |
| The user's own uploads on the cellular link, median Mbit/s | 7.6; in two other series 7.2 and 7.3 | 6.3; 7.35 and 7.3 | Only the first series shows it. The worst added p99 was 983 ms before and 1,532 after |
| The first reply of 1 MB over 150 ms, s | 1.5, 1.5, 1.7 | 1.7, 1.9, 2.0 | Nothing. It showed in the last measurement |
| Twenty laptops on 2 Mbit/s in the simulator, keystroke p99 in ms, downloads and uploads | Not run; 270 before [the changes beside TCP](beside-tcp.md) | 345 and 360 | They had 392 and 384 before the fix for short replies. Rules that reach 290 [cost more elsewhere](bugs/reply-stops-copies.md) |
| The worst runs of the manual's table, added p99 in ms | 3% loss: 2,245. Policer: 35 | 3% loss: 102. Policer: 74, with contention | |

With contention for the host's CPUs, Wi-Fi's added p99 reached 60 ms and the relay port's 111. The manual has the later, quiet runs of the port.

## Applications

Medians of three runs, in ms.

| Case | 0.3.0 | 0.4.0 |
|---|---|---|
| Keystroke p99 beside small writes; in their overload | 123; 246 | 127; 209 |
| Frame p99 beside a download; with 1% loss; with 3% | 100; 211; 643 | 100; 174; 309 |
| Median frame on the ship | 4,751 | 2,802 |
| Screen update; web page | 140; 4,194 | 141; 4,194 |

## Failed measurement

The first series ran 84 trials at once on 32 vCPUs. Each takes about a third of a CPU, so the hotel link's 9 ms became 120 to 830 in both builds, while the lab's median lateness stayed under 8 ms. It was discarded.
