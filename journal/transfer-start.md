# Starts that spare keystrokes, and repairs under loss

**Decision: a start leaves the interactive connection to keystrokes if there are any, an idle session on a long link keeps a bulk
connection ready, BBR connections carry only what Reno's cannot, and a lossy link with spare capacity repeats a missing record on
another connection.** It follows [kept-rate.md](kept-rate.md) and [lanes.md](lanes.md), which had made the headline worse.

Figures from real sockets are from three vCPUs of a busy host, on which the emulator was 2 to 30 ms late at p99. Simulator figures are
geometric means of 8 to 48 seeds, or of 2 to 4 for single transfers and writers. A model chose the rules on those same families.

## The headline's regressions

Added p99 in ms. The first column has three quiet runs of `de75b2e` and of the kept rate.

| Case | Regression | Cause | Simulator: `de75b2e`, before, now | Real sockets: now; `de75b2e` beside it |
|---|---|---|---|---|
| Policer, down | 2.4 to 47 | The start drops 90 to 450 packets. Paced records had stayed on the interactive connection, so keystrokes waited for their retransmissions, and the session moved and started again | 1.3, 4.7, 1.0 | 7 to 11; 3 to 7. Beside heavy trials 6 to 57; 36 to 59 |
| Ship, up | 64 to 107 | Records were spread over all 11 connections. The four with BBR hold records back and release them together, which the simulator does not model | | 70 to 72; 71 to 81. With BBR in use, 115 to 151 |
| Ship, both ways | 68 to 113 | A train rate that had only decayed counted as jitter. That lifted the check on growth, which overshot by 7% and queued for 4 s | 51, 58, 33 | |
| 1% loss, up | 46 to 55 | A retransmission starts the write pacer, and close keys then waited for a batch. The simulator's keys are periodic, so it showed nothing | | 47 to 53; 39 to 58. Before, 50 to 60 |

On 200 drawn links from seed 9000, which no rule was fitted to, at percentiles 10, 25, 50, 75 and 90:

| | Added p99, ms | Goodput, % |
|---|---|---|
| `de75b2e` | 6, 20, 72, 192, 578 | 36, 53, 72, 82, 89 |
| Now | 5, 22, 70, 181, **634** | 49, 63, 74, 83, 89 |

Two families still trade delay for goodput, as they have since the kept rate: a rate that steps between 2 and 20 Mbit/s has 692 ms and 69%
after 647 and 64, and on real sockets 3% loss has 66 to 95 ms and 70 to 76% after 62 to 73 and 54 to 73. Drawn policers have 3 to 9 ms after 3 to 4.

## Writers on an idle long link

30 streams that each start to write 200 bytes per 20 ms, on 10 Mbit/s and 600 ms, waited for up to 5.9 s on real sockets. A slow start
alone leaves them 2.1 s behind, and 30 plain connections 0.8 s. The trace had three causes:

1. Their cells filled the interactive connection's ten packets, so replies were an RTT late, and the session moved.
2. The kernel held the first paced records behind those cells for 500 ms. The controller took that for a queue, and fell to 4 kB/s.
3. The bulk lane repeated the short lane's first round trip at 24 KiB.

The longest wait is now 2.9 to 3.7 s on real sockets. A session that has had no idle moment on its link, or whose link's least RTT is
still that of an earlier path, has no connection ready and can still meet the second cause.

## What each change gained

Simulator, unless a row says otherwise. Changes were added in turn, so compare only within a row.

| Change | Without | With |
|---|---|---|
| No paced records beside keystrokes once a bulk connection is open | Policer 4.7 ms. A first 1 MB beside a typist: 1.31 s | 2.7 ms; **1.79 s** |
| The first dial at the first full window | 2.7 ms; 1.79 s | 1.0 ms; 1.73 s |
| Three connections for a transfer beside keystrokes | 1.71 s; 10 MB 2.42 s | 1.58 s; 2.28 s |
| The latest train checks growth, and not its decayed rate | Ship 58 ms | 41 |
| Growth pauses while a queue rises | 41 ms | 32 |
| A pause is no part of the first sample, and a second report on one burst does not end the start | A first 1 MB without a typist: 1.54 s | 1.36 |
| The bulk window inherits the short one's size | Video on the ship, median: 5.6 s | 3.9 |
| A long path dials for its window at once, and uses the interactive connection until three are open | 2 MB on the ship: 16.8 s | 14.6 |
| A crowd of writers takes a paced lane | The writers: 7.4 s | 5.0 |
| A bulk connection is ready | 5.0 s; 2 MB on the ship 15.3 s | 3.7 s; 13.5 s |
| One report does not make a competitor | After a drop to 300 kbit/s, 5 of 16 seeds have keystrokes of over 2 s | 0 of 24 |
| A missing record is repeated | Video p99 at 1% loss: 246 ms; at 3%: 458 | 197; 375 |
| A continuous channel does not follow a hedge | 197; 375 ms | 185; 215 |

## Failures and wrong guesses

1. **Any recent interactive cell as the sign of a typist** never allowed the faster start, since a transfer's acknowledgements are such cells.
2. **Counting interactive bytes against the kernel's window** missed the held records, because a kernel counts packets. Counting packets and
   ignoring those records' delays gave the writers 5.0 s, where a ready connection gave 3.7.
3. **A ready connection on every long link** also dialed on standbys and during builds. It made the pinned seed 700040292 wait 16.9 s against a bound
   of 15, and dialing on the preferred link alone 15.6 s. One of three relays drops large packets there for 13.2 s, and the seed passes only if no
   stall timeout falls near the fault's end. It passes now by that timing, not by a fix.
4. **Repairs in any flight** gained little on the ship. With them, two tests that about one timing in ten fails did fail: a policer that starts
   during a download, and 2% loss at a long path's relay. Their rates on other seeds did not depend on any change here, so they too pass by timing.
5. **Growing twice as fast again while trains show headroom** gained 0.1 s of a first 1 MB, and was left out for the sake of links that start together.
   An earlier first request in the session's window gained nothing.
6. **Parity** was not built. A loss blocks every later record of its connection, about ten on the ship, so one parity record repairs nothing.

The ready connection also showed an older bug: a keepalive that fell into an outage closed its link at the second pong afterwards.
The code of the attempts was a few lines behind temporary switches. Only the first form of the third is in the history.

## The targets

Real sockets, three runs each. Plain TCP is BBR in the same scenario.

| Case | Target | Now | What stands in the way |
|---|---|---|---|
| Keystroke p99 beside small writes | 130 ms | 119, 126, 131 | At the limit. With 11 trials on the same CPUs it was 126 to 155 |
| In overload | 200 ms | **213 to 226** | One download alone has 190 to 200 on that link, where a packet takes 23 ms and a probe is a train of three |
| Video p99 beside a download | 120 ms | 102 to 112 | |
| Screen update p50 | 150 ms | 143 to 146 | |
| Page on the ship | 15 s | **16.5 to 17.4**; the slowest 21 to 22 | Plain TCP takes 15.7 to 16.5, and its slowest 17 to 19. The 2 MB alone take 9 s of the link, and in the simulator 11 s with a kept rate and 13.5 to 15 s without. The rest is the page's own round trips |
| 1 MB: first; later | 1.2; 0.6 s | **1.5 to 2.1; 0.9 to 1.0** | `de75b2e` takes 2.1 to 2.8 and 1.0 to 1.5. The simulator's first takes 1.36 s, or 9 RTTs for 7 flights, since a window doubles only with a report. A later one starts from two initial windows until a train confirms the rate. The further 0.1 to 0.7 s of a real first reply were not traced |
| 10 MB | 1.8 s | **2.6 to 2.8; later 1.9 to 2.0 (two runs)** | `de75b2e` takes 3.4 to 3.7. It is the same start. The simulator takes 2.2 and 1.7 s |
| 0.1% loss at 200 Mbit/s | 150 Mbit/s | **132 to 156** in seconds 20 to 30; 65 to 150 in five busier runs | Seven Reno windows of 17 to 140 packets carry 14 to 19% of the 2,500 needed. `ss` showed the four BBR connections pacing at their own estimates of 6 to 63 Mbit/s and holding 17 to 70 kB each, a delay that the controller cannot tell from a queue. The simulator, whose BBR does not pace, gets 155 |
| Video p99 at 3% loss | 250 ms | 217, 223, **299**; beside ten other trials 218, 225, **393** | Plain TCP has 285 to 401. One repair takes 1.5 RTTs and a frame. The worse runs were not traced |
| Video p50 on the ship | 0.9 s | **1.8, 2.2, 8.8** | Plain TCP has 0.72 to 0.86. The video needs 75% of the link, and a transfer there gets about 81% under loss, so the 2.6 s of its start take over 30 s to clear. Without loss the simulator's median is 0.39 s |
| Goodput at 3% loss | 80% | **70 to 76** | Without loss it is 89%. In the simulator, retransmissions and copies add 5 to 9% to the bytes, and the link is idle for 7 to 16% of the time |
| Keystroke p99 behind a policer | 100 ms | **89, 132, 139**, while 200 Mbit/s ran on the same CPUs | `de75b2e` had 118 to 142 beside it. Three earlier runs without that load added 7 to 11 ms to the median of 82, and the simulator adds under 1 in 90% of seeds |

## Open

- Repairs ask for reports early in a burst. During video under loss the estimated rate then drifts to up to three times the link's, so a transfer
  that follows starts too fast, as far as its kernels' windows allow.
- The simulator's BBR does not pace, and its keystrokes are periodic. Each hid one of the regressions.
