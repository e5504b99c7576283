# Per-hop credit

**Result: per-hop credit stays.** With ample memory it and Tor's end-to-end windows share a link equally well. When
circuits outnumber the memory, credit slows them down and Tor's design closes them. Current figures are in
`docs/performance/memory.md`.

Accounts have since replaced the eviction and the thresholds that are described here (`identity-shares.md`).

## The design and its reasons

A cell needs credit on its lane and memory at the receiver. The memory is the lane's floor or link credit.

| Part | Why it exists | What goes wrong without it |
|---|---|---|
| Lane window | Stops one circuit without stopping its link | A stalled circuit takes all of the link's credit |
| Link credit | Only this is backed by memory, and the sender decides who spends it | Backing every window costs 165 KiB for each of 30,000 mostly idle lanes, or a ramp-up on each 100 KB reply |
| Floor: one cell per lane, reserved for life | A lane progresses however full the pool is | Every relay is both upstream and downstream of its neighbors, so full pools wait for each other in a cycle |
| Two lanes per circuit | A lane is FIFO and has its own cipher counter, credit and floor | A keystroke waits behind its own user's download at every hop |
| Initial window in `LinkCredit` | One frame changes it for all lanes | A frame per circuit whenever memory gets short |

Windows are promises without memory behind them, so their sum can exceed the pool. `total_buffer_limit` holds anyway,
because link credit runs out first. The thresholds below only decide who suffers when it does.

## A full relay crawled

A fault test fills 4 MiB relays with idle circuits while two transfers run. Once in CI they did not finish within 60 s.
Fourteen copies on two CPUs reproduced it: about 170 kB/s, with lanes waiting for `circuit_credit` and only 20 cells
queued. It was a crawl and not a lost grant, which was the first guess. Two things combined:

1. Thresholds were fractions of the whole budget. Floors alone took the relay past all of them, so it granted no initial
   window although the rest of its memory was unused.
2. An earned window is 3 × drain rate × RTT. The rate was averaged over the time in which the lane sat empty, waiting
   for its own credit. If credit takes more than three ping RTTs to return, as on a descheduled host, each window is
   smaller than the last, down to the floor.

Now thresholds are fractions of the pool, which is what floors leave, and a lane's epoch restarts when a cell arrives in
an empty lane. In the simulator, with each relay running for 2 ms in every 60:

| Goodput, kB/s | Before | After |
|---|---|---|
| Empty relays, which only the second change affects | 467 | 954 |
| Full relays, both changes | 154 | 535 |

## Honest load reached eviction

Earned windows could take the budget down to 1/8, while admission stopped and eviction began at 3/16. Elastic traffic
fills whatever it is allowed, and a circuit that waits 2 s for its turn looks stalled. With 9,900 uploads at 84 MiB,
relays evicted 817 to 886 circuits each and refused up to 180. With the pool's thresholds both counts were 0 in that
case. At full size some evictions remain (see Open).

A relay cannot tell slow from stalled, since a hop upstream of a long round also sees no credit for seconds. So the rule
is about quantity. Lanes with no record of draining stop at half of the pool, and eviction needs stalled circuits to hold
three quarters. Circuits get there by earning windows and then stopping or slowing together.

The first version counted only circuits with more than four cells. 30,000 circuits of four cells are the whole pool, so
it now counts every cell beyond a queue's floor.

## Batches for slow lanes: failed

With 9,900 backlogged circuits at 84 MiB the pool has three cells for each. A relay then forwarded about 90 MB per CPU
second, against 290 with 900 circuits and ample memory. Counters showed a mean window of 3, 36 to 48% of bulk cells on floors, about
one `Credit` frame per cell, and one interactive cell (an `Ack` or a probe) for every two or three bulk cells. The profile
was cache misses on each circuit's structures, and `sendto`.

Commit `22b0963` gave slow lanes 16 cells each in turn and held back their reports meanwhile. Throughput fell from 45 to
51 MB/s to 14 to 25. Cells that waited for the next relay's batch filled each pool, so no relay could grant a batch, and
only the 3 s fallback moved anything. It had rebuilt the cycle that floors exist to break. `5cb2ba5` removes it.

What helps is memory: about 20 KiB of pool per backlogged circuit, for two full turns of the scheduler. This was not
measured as a curve.

## 30,000 backlogged circuits, second attempt

**Result: fewer acknowledgements, and no faster forwarding.** The cause is known, and both attempts to remove it lost.

A pool of 100,000 cells gives each of 30,000 lanes three, and a lane that takes part in a scheduler's round holds its cells
for the whole round. Runs therefore cannot average more than four cells unless most lanes hold nothing, and floors keep every
lane in the round. Each short run costs a read, a `Credit` and often a pong on a client's link, and a write at the connector.
With 9,900 circuits a relay made 7,400 writes per second to its clients for 15,000 cells from them, and spent 38% of its time
in `send`. In the runs at full size one relay was often at 95% of a CPU. The uploads move about 6.4 GB before they stall, so
the cells that were queued after 105 s were still moving.

Two changes stay. With the first, the connector sent 19% as many bytes as it received, and with both 11%.

- A timed `Ack` waits 1.8 s in mid-transfer (`bulk-window.md`). Before it there was an interactive cell for every two or
  three bulk cells.
- Beyond half of an endpoint's budget a transfer had a window of 8 KiB, and so an `Ack` for every third cell. It now has
  32 KiB until three quarters, and such windows are acknowledged by halves.

`scripts/scale stalled-service` on 32 vCPUs. The variants of each table ran side by side, three times. Run-to-run noise is
larger than most differences, so compare within a column only. The first table's networks together reached the kernel's
`tcp_mem` pressure threshold, and none had settled after 105 s.

| MB/s per relay, and circuits evicted | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 50, 0 | 65, 0 | 65, 621 |
| Fewer acknowledgements, with the relay's faster forwarding | 46, 0 | 67, 0 | 87, 0 |
| The same, and credit batched for 250 ms | 47, 0 | 78, 0 | 82, 0 |

| MB/s per relay, and the last second with a queued cell | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Fewer acknowledgements | 46, 129 | 60, 126 | 83, 105 |
| The same, and credit withheld | 47, 94 | 64, 116 | 85, 101 |

- **Batching credit on a client's link: failed.** Commit `fdf2bab`; `59201f4` removes it. A starved lane's report waited as
  long as its cell had, up to 250 ms. Pongs and `Ack` cells write to such a link many times a second and take the report along.
- **Withholding credit where cells enter: faster, but unfair.** Commit `6a45764`; `0ce9f42` removes it. A starved lane whose
  cell had waited 100 ms got no credit until its sender's next `Blocked`, so that it held nothing for a second or two. It
  settled sooner in every run. But a slow link beside stalled circuits looks the same to a relay: in the simulator a download
  at 128 kbit/s fell from 94 to 84 kbit/s, and the test of a descheduled full relay failed. Applying it only while the worker's
  CPU is saturated might keep the gain, and was not tried.

The profile of paused clients showed something else. The pacer polled each full socket every 0.5 to 20 ms for as long as it
stayed full. With 330 such links a relay used 0.15 to 0.39 of a CPU, and with backoff it uses 0.05 to 0.07.

## End-to-end windows with Vegas

Commit `091f0f1`, feature `end-to-end-windows`; `e66eeae` removes it. Relays grant unlimited credit, the two endpoints
run C Tor's Vegas on the bulk lane with a `Sendme` per 16 KiB, and a relay over its limit closes the circuits that have
waited longest. It checks that every 100 ms. Lanes, stream credit, the scheduler and the pacer are the same on both
sides, so this isolates circuit flow control and flatters Tor, which has one lane.

| Simulator | Per-hop credit | Vegas |
|---|---|---|
| 50 downloads on 100 Mbit/s, RTTs of 63 to 358 ms: lowest and mean, Mbit/s | 1.83, 1.83 | 1.83, 1.83 |
| Keystroke p99 beside them, on a 68 ms path | 71.2 ms | 71.4 ms |
| One download, 58 ms: Mbit/s in the first 5 s, and in the next 10 | 86.6, 92.2 | 87.9, 92.2 |
| 208 ms | 71.4, 92.2 | 49.6, 92.2 |
| 708 ms | 7.0, 86.6 | 4.0, 17.8 |
| 1,000 downloads to 20 slow clients, three relays of 16 MiB: queued in all | 20.7 MiB | 43.9 MiB |
| Circuits closed in 10 s, and after all 20 clients pause | 0, 20 | 7,171, 7,268 |

The real-socket runs shared a host with a load average of 25 to 40, on five CPUs. Counts and memory can be trusted. The
bottleneck was only 72 to 94% busy, so the delays do not count toward any target. Ranges are of two alternating runs.

| Real sockets | Per-hop credit | Vegas |
|---|---|---|
| 50 transfers beside 1,000 stalled circuits: lowest over mean, down | 0.995 to 0.997 | 0.994 to 0.999 |
| The same, up | 0.96 | 0.98 to 1.00 |
| Added p99 there, both directions | up to 36 ms | 14 to 39 ms |
| Queued for 500 downloads of a paused client | 82 to 83 MiB | 43 MiB |
| Peak RSS in the upload case | 34 to 37 MiB | 118 to 127 MiB |
| `backlog` with 990 circuits: MB per relay CPU second | 268 to 315 | 305 to 345 |
| `stalled-client` with 9,900 circuits at 84 MiB, one run: circuits closed | 271 | 15,039, counting rebuilt ones |
| Peak buffers and RSS there | 40 and 76 MiB | 87 and 145 MiB |

Vegas queued less for a paused client with ample memory, which was not expected: its smallest window is 64 cells, and the
initial window here is 160 at each hop.

Vegas keeps at least 64 KiB in flight per circuit, so 30,000 backlogged circuits need 1.9 GiB at their bottleneck. Its
advantage is cost, about a tenth of a relay's CPU and within the noise: one `Sendme` per 16 cells end to end, and no credit state in a relay.

## Long links

In the simulator, 2,000 downloads on one link between relays reach 3.3 Gbit/s at 100 ms and 1.9 at 250 ms, at the default
limit. The second figure is the pool's: one link may have a fifth of it outstanding, 90 MiB. This is not confirmed on real
sockets. One run on five overloaded CPUs gave 0.13 Gbit/s at 100 ms and 0.25 at 250 ms, with 134 to 204 MiB queued at the
relay behind the long link, so the limit was downstream of it. With the kernel's default send buffer of 4 MiB, nothing was
queued and the rate was 0.07 Gbit/s.

## Idle credit

A client link reserves 16 cells of credit and 4 KiB for its smallest writes, 20.5 KiB in all. 40,000 clients with two
entries over 60 relays are 1,333 links per relay, or 27 MiB of 512. Once 3/8 of the pool is in use, idle links give back
all but two cells, so idle credit never displaces an initial window. It was left at that.

## Endpoints

- **Receive buffers of application sockets.** A fixed `SO_RCVBUF` caps a transfer from a distant service, and
  `net.core.rmem_max` caps the fixed size. Set before `connect`, it also fixes the window scale. So autotuning stays on,
  the endpoint reads the size back every 32 KiB, and it ends autotuning when a budget no longer covers the growth. The
  initial 128 KiB is left alone, because the kernel has already advertised a window for it. A grown buffer stays counted
  until its stream closes. With 9,900 downloads to paused clients, the machine's TCP memory peaked at 2,841 MiB against
  4,207 before. That is one run each, and the counter includes other work on the host.
- **Read-ahead.** A connector read 256 KiB ahead for each stream that waited for its circuit, and then had no room for
  new streams' floors. Beyond half of the budget, read-ahead now follows what the stream has in flight.

## Open

- 30,000 backlogged circuits at 256 MiB still forward only 46 to 87 MB/s per relay.
- When all clients pause in mid-transfer, the windows that their lanes had earned can fill the pool, and some circuits are
  evicted. With 9,900 circuits at 84 MiB three runs evicted 3, 101 and 275. A window cannot be withdrawn once it is granted.
- A first 100 KB reply on a cold link takes 3.5 to 4 round trips in the simulator. None is for credit: with pacing off
  it takes one. The pacer starts as TCP does.
- A lane that is blocked on its window learns of a larger initial window only with its next `Credit`, up to 2 s later.
