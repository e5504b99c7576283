# Pacing a link by queueing delay

## Problem

The scheduler decides the order in which cells enter the socket. It cannot reorder the modem's queue, and kernel TCP fills that queue: 500 ms on the hotel link. The target is 25 ms there and 5 ms on a 100 Mbit/s link, at 90% utilization, counting the first seconds, without starving beside CUBIC.

## Design

A ping follows each burst of bulk cells, on the *interactive* connection, and the pong gives its arrival time. That one-way delay is exactly what a keystroke sees. Options that lost on paper:

- **`TCP_INFO` RTT.** Linux only, stops at a proxy, and includes the reverse queue, so an upload would throttle a download.
- **Pings inside the bulk connection.** They would also see the kernel's send queue, which is attractive, but every retransmission and every exhausted congestion window would then look like a router queue.
- **A fixed in-flight limit**, as in the first measurement of the design. It needs the bandwidth-delay product in advance.

Slow start normally overshoots by one round trip of queue, which on a 700 ms link is 2% of a minute and so the whole p99. But a ping behind a burst of B bytes waits at least B / capacity, so every ping bounds the capacity from below. The rate doubles each round and stops at 95% of that bound.

## What failed, in order

Single runs of `weir-bench` on a busy machine, 20 to 40 s each, bulk from the same client. Added p99 in ms.

| Version | Hotel | Ship | Jittery Wi-Fi goodput, of 26 Mbit/s |
|---|---|---|---|
| First version (`9f348cb`) | 995 | 2,010 | 0.1 |
| Counts the kernel's unsent bytes | 821 | 832 | 1.0 |
| Forgets the base delay after idling | 86 to 293 | 419 to 474 | 22 |
| Smooth rate estimate, drain by pausing, prediction with a floor | 18 | 6 to 60 | 25 |

1. **The ping overtook its burst.** In slow start the kernel held the burst, the ping found an empty queue, and the capacity bound went to infinity. `TCP_NOTSENT_LOWAT` did not help: `sendmsg` appends to the last segment, up to 64 KiB, without checking it. The driver now reads `SIOCOUTQNSD` around each write. Held bytes do not count as sent, and no new burst is given while 3 ms of data wait.
2. **A stale base delay.** I first blamed the control law for the remaining 800 ms. The real cause was that the benchmark adds its bottleneck after the links are up. The base delay was that of loopback, the path's 80 ms looked like a competitor's queue, and the link competed with itself. A route change does the same, so this was a bug and not an artifact. The base is now the minimum of two 9 s windows, and an idle link drops it at once after a large rise.
3. **Taking the minimum of the rate and a noisy delivery rate.** An error of 8% in the rate is 7 ms of queue at the hotel. The rate now follows the delivery rate over a whole round, in both directions.
4. **The base crept upward.** With every ping behind a burst, the minimum included a burst's serialization time, the measured delay of a burst became zero and the capacity bound infinite again. Lowering the target for a moment each period did not fix it. Now each link pauses at the start of each 8 s period, for twice its queueing delay, and sends a ping with nothing ahead. The periods are aligned by the wall clock, so that links behind one router pause together. Without that, three links pushed each other's base up by 15 ms in 40 s.
5. **The pause was paid back.** The predicted queue was `in flight / rate − RTT`, which counts the pause as credit although an idle bottleneck cannot make up time. Replaying the outstanding pings through a queue with a floor at zero cut three late-starting links from 48–68 ms to 30 ms in the model.
6. **Competition was declared at equilibrium.** The controller settles about 2 ms above its target, and "above the target for seconds" fired. It now needs twice the target.
7. **Jitter and another link's queue look alike** to an idle link. Learning jitter only under load left a jittery path 31% busy. Learning it while idle let two latecomers starve the first link completely. It is now learned while idle and corrected by the ping after each drain, and a link's target rises as its share falls.

`link/congestion/tests.rs` is a packet-level model of the router and of TCP's slow start. It runs a case in a fraction of a second, and found items 4 to 7. Its limits were set from its results and only guard against regressions.

## The kernel's algorithm underneath

| Kernel algorithm | Hotel, added p99 | Ship, added p99 | Cellular with 1% loss, goodput in Mbit/s |
|---|---|---|---|
| Reno | 18 ms | below the unloaded p99 | 1.7 |
| CUBIC | 18 ms | below the unloaded p99 | 1.5 |
| BBR | 84 ms | 626 ms | 4.9 |

BBR paces the bursts a second time, which spoils the capacity bound at the start. Reno and CUBIC collapse under random loss. So a connection starts on Reno, which every process may select and which has no early exit from slow start, and a bulk connection moves to BBR after its first loss. On a link with 0.1% loss that raised goodput from 9.1 to 16.5 Mbit/s of 20.

A lost ping or pong stalls the feedback for a round trip. An in-flight limit of 1.1 round trips then stalls the transfer too, and a limit of 2.2 doubles the queue when the capacity drops. The link uses 2.2 only for 10 s after it has seen such a gap with a short queue. With that and with delivery rates that ignore one late sample, cellular goodput rose from 5.9 to 7.9 Mbit/s.
