# Kept rates, and what the kernel knows

**Decision: a link keeps its rate across pauses until a train refutes it, and stripes a burst over several connections. Where
`TCP_INFO` describes the whole path, it supplies each connection's window and its lost packets. Loss sets a cap only if neither a queue
nor the application limits the rate, or if it exceeds 10%.** This reverses "asks the kernel nothing" of
[congestion-control.md](congestion-control.md). Reno's rules remain for other systems and for proxies.

## Problem

A screen update took a second round trip, a first megabyte twice TCP's time, and a download at 200 Mbit/s, 150 ms and 0.1% loss got 3 to
83 Mbit/s. The first guess was the forgotten estimate and a stale cap. Traces on real sockets showed that the kernels' windows matter more:

- After a pause every kernel restarts from ten packets, whatever the link remembers.
- The first bulk connection replaced the interactive one, whose window had reached 80 to 160 packets, with a window of nine.
- On a lossless path, records that a kernel had held back counted as lost. The model then halved 11 windows for good, and 10 MB took 4.2 s.
- The model took a BBR connection for Reno, so the link could not use its window.
- A record of 16 KiB takes 0.65 ms at 200 Mbit/s. That counted as a queue, and ended the start at two thirds of the capacity.

## Results in the simulator

Means over 4 to 120 seeds, half of them uploads. A p99 is the geometric mean of the added delay in ms, followed by the goodput in %. A
model chose the constants on these same families, and watched the three traces meanwhile, so these are not held-out results. The
simulator's stand-in for BBR has no pacing and no probes of the RTT, which flatters the lossy long path.

| Case | Before | After |
|---|---|---|
| Screen update on the hotel link, one way, median | 213 ms | 113 |
| 1 MB at 200 Mbit/s and 150 ms: first; after 12 s | 2.0; 1.34 s | 1.39; 0.99 |
| 10 MB | 2.82; 2.14 s | 2.16; 1.59 |
| The same path with 0.1% loss, seconds 10 to 20 | 11 to 46 Mbit/s | 133 to 154 |
| Web page on the ship: first; second | 19.2; 14.8 s | 17.7; 12.2 |
| Half the rate after a ship's outage of 2 s | 11.0 s | 4.2 |
| Time that a move costs at 700 ms and 20 Mbit/s | 8.3 s | 5.8 |
| Video p99 at 1% loss; at 3% | 444; 878 ms | 263; 491 |
| Video median on the ship | 7.2 s | 4.9 |
| Hotel with 3% loss; its worst seed | 53, 71; 46 | 53, 76; 73 |
| Ship with 0.5% loss | 168, 60 | 129, 68 |
| Policer without a queue | 1, 84 | 1, 83 |
| Drawn policers of 1 to 20 Mbit/s, 10 to 300 ms and up to 480 kB | 5, 69 | **18**, 77 |
| Queues of 3 to 9 packets | 25, 73 | **32**, 78 |
| A rate that steps between 2 and 20 Mbit/s, 1% loss | 600, 61 | **685**, 71 |
| Lossless ship | 48, 76 | **61**, 77 |
| Verizon LTE; AT&T LTE | 266, 78; 86, 73 | **285**, 77; 87, 73 |
| Another client's 200 kB every 3 s beside a download | 41, 83 | **50**, 82 |
| Share of one CUBIC flow | 0.74 | 1.05 |
| 120 drawn links | 62, 69 | 66, 72 |

On real processes, single runs on a busy host: the screen update's median was 144 and 146 ms, a download had half its rate 4.6 to 5.3 s
after the ship's outage, and a page on the ship took 18 to 22 s at first and 14 to 21 s later. Video's p99 was 1.1 and 2.0 s at 3% loss, and
its median on the ship 5.8 s. The lossy long path got 91 Mbit/s, before its last two fixes.

## What each change gained

Each was switched off alone or added in turn while others were still changing, so compare only within a row.

| Change | Without | With |
|---|---|---|
| The rate is kept | A second 10 MB: 2.6 s | 1.9 |
| Paced records stay on the interactive connection while the new ones are full | A first 1 MB: 1.94 s. Drawn policers: p99 6 ms | 1.47 s; 15 ms |
| One connection for each initial window of a burst, and for 128 KiB carried, with the two rows above | Screen update 213 ms | 120 |
| A single packet leads each report's first burst | The first 10 s at 200 Mbit/s: 128 Mbit/s, before any change | 153, with the rows above |
| Growth takes a part of the trains' headroom | Two clients that start together: p99 26.6 ms | 23.3 |
| The kernel's windows, with BBR on the last four connections | 0.1% loss: 24 Mbit/s | 110 |
| A lossy link uses every connection, and a step of delay needs a second report | 110 Mbit/s | 138 |
| Losses beyond 10% always set a cap | Drawn policers drop 5.6% | 1.7% |
| No cap while a queue or the application limits the rate | Bursty 3% loss: 65%. A reply at 1% loss: 214 ms | 73%; 156 ms |

## A link that becomes much slower

An independent model tester found a regression in the first version on real processes: after a pause in which 30 Mbit/s became 300 kbit/s,
keystrokes stayed at 2 s. The kept rate had only been tested against a drop to 5 Mbit/s. Keystroke medians in the simulator, as means
and worst of 12 to 48 seeds:

| Case | Before any change | First version | Now |
|---|---|---|---|
| That case, seconds 10 to 20 | 204, 221 ms | 590, 4,604 | 198, 226 |
| 20 Mbit/s drops to 500 kbit/s under transfers both ways, the first 10 s | 628, 1,357 ms | 1,386, 1,708 | 246, 335 |

The first report now bounds a kept rate even without a train. The first flight is two initial windows on a short path instead of 128
packets, which costs a remembered 1 MB about 0.1 s. With three, one seed in 48 still took its own queue for TCP's. A report that is three
RTTs and 200 ms late releases nothing, which alone took the second case from 1,173 to 264 ms. Five runs on real processes were clean.

## Failures and wrong guesses

1. **Telling a new link the old one's rate** was not built. Starting every link at the true rate gained 0.3 s of a move's 4 to 6 s: the
   first train measures it within one RTT, and the kernel's slow start is the limit. It would take warm connections on the standby link.
2. **Writing beyond the kernel's window in slow start** cost 0.35 s of 10 MB. Held records wait a whole RTT there, and block all later ones.
3. **The first train as the limit of a kept rate** cut it to a fifteenth, because the flight ahead of the train had queued.
4. **A cap from the flight's loss fraction** underestimated policers: 75% against 78%.
5. **Ignoring losses beside a queue without the kernel's counts** let policers drop 5 to 12%, since their recoveries look like a queue.
6. **A larger queue target under loss** gained two points of goodput at 3%, for 10 ms of p99.
7. **A smaller window for fades** took Verizon's p99 from 285 to 269 ms, and Wi-Fi's goodput from 77 to 50%. Adding the reports' mean
   lateness restored Wi-Fi, and made Verizon's 331 ms. The smaller window now applies only to a transfer, for 8 s after a queue of half an
   RTT. That takes drawn varying rates from 134 to 121 ms, and costs cellular links one or two points of goodput.
8. **Dialing the first bulk connection at 128 KiB** instead of 32 KiB raised the pauses over 5 s at 128 kbit/s from 17 to over 26 of 200.
9. **Ending competition under heavy loss** left 76 of 370 interruptions of 20 clients behind a 2 Mbit/s router, but starved one link in 24 beside CUBIC. Holding such a
   link to 80% of its delivered rate left 100, and cost drawn links six points of goodput.

The code of these attempts was a few lines behind temporary switches, and is not in the history.

## Not reached

[transfer-start.md](transfer-start.md) has the regressions that this caused, their fixes, and the present figure for each target.

- **A first transfer** doubles once per RTT and report, about 15% slower than TCP. A timer could read the kernel's window between reports.
- **A link that is dialed behind CUBIC's full queue** never sees the base delay, and gets a tenth of a share in about 1 of 60 trials. The
  client's other links know that base.
- **Behind one router** the first flights of 20 links overflow the queue, and their base delays then creep up, since no drain empties it.
  Each then competes with up to 11 connections, and goodput is 15 to 19%, after 33% before this work. A prototype used one connection and
  dialed none while a flight of under ten packets had lost 8 of the last 50. It had 132 interruptions instead of 369 and 51% goodput, and
  left the share beside CUBIC alone. [crowded-links.md](crowded-links.md) has replaced it.
- **A site's port** is unchanged: [its open points](shared-bottleneck.md#open) remain.
