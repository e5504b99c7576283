# A connector with several workers

**Decision.** Workers divide the links that one event loop would have. Each session has its own engine and sockets behind
one lock, and is served by the worker of its preferred subflow. All workers share one thread until that is full. Four
workers carry 3.1 to 3.2 times the transfers of one, and eight cost the slice 2 to 3% more CPU than one. **Opens scale only 1.7
times, against a target of 3, and their peak rate is 23 to 35% below that of the socket threads.**

The thread pool is now [shared with relays](bounded-rounds.md#threads), and splits a full thread in halves.

## Problem

One event loop did all of a connector's transfers. Its socket threads (`stream-opens.md`) helped only with opens. A relay
shards by link, but a session's two or three subflows arrive through different relays, and its channels have one state.

## Designs

| Design | For | Against |
|---|---|---|
| Workers share nothing, and each has its own links | No lock | `Extend` must name a worker. Links multiply: 6 relays × 8 × 8 workers are 384, each with heartbeats and a pacer. A session cannot change workers without new circuits, so light load cannot be packed. Limits need shared state all the same |
| Cells are queued from the link's worker to the session's | The same links | The session must seal cells before the link has room, so scheduling is no longer late, and each circuit gains a queue outside the budget. Every keystroke crosses threads twice. Not built |
| Sessions on fixed workers, and cells handed over under the session's lock (624cd3a) | The same links, and links still pull | Three cells in four cross cores, and a link waits while the other worker is in a system call |
| **The same lock, and the session follows its preferred subflow** | Only hedges, copies and probes cross workers | The load is as uneven as the links' |

The first design was not built inside one process. Four replicas with one worker each have its costs, and stand for it.

A session that moves changes one byte. Its timer stays with whichever worker last touched it, and a socket is registered
with the new thread's `epoll` when it is next served. Messages between workers carry no data: wake a lane, destroy a
circuit, serve a session, start a connect.

Tokio's multi-threaded runtime would move workers for free. It was not tried: it has one `epoll` for all threads, and by my
reading of its scheduler an idle thread then wakes for the events of the busy ones.

## First comparison

`scenarios/connector-workers.toml` on a quiet 32-vCPU virtual AMD EPYC, built without LTO, one run each.
The connector has 4 vCPUs, and the CPUs that it used are in parentheses.

| | Download, Gbit/s | Upload, Gbit/s | Opens per second |
|---|---|---|---|
| One worker | 5.98 (1.0) | 5.40 (1.0) | 5,500 (1.0) |
| Four replicas | 18.4 (4.0) | 20.4 (3.6) | 13,100 (3.8) |
| Four workers, fixed sessions | 15.6 (3.5) | 17.7 (3.6) | 11,900 (3.3) |
| Four workers, sessions follow | 19.4 (4.0) | 16.7 (2.9) | 9,400 (2.9) |

**Wrong guess: twelve links would load four workers evenly.** With opens, two threads ran at 99% and two at 51%. Following
was the cheaper per Gbit, and fixed sessions were the better balanced. Even replicas reach only 2.4 times in opens,
because an open's CPU time rises from 187 to 287 µs; 19% of the connector's profile is the release of kernel spin locks.

**Lending did not help** (5e57462, removed). A worker at 90% gave the sockets of one session per 50 ms to the least busy
one, and took them back below 50%. Three runs of that build, on a host that withheld 3%, 14% and 10% of the vCPUs' time:

| | Download, Gbit/s | Upload, Gbit/s | Opens per second |
|---|---|---|---|
| One worker | 5.5, 4.6, 3.3 | 6.1, 3.2, 4.3 | 5,400, 4,200, 4,200 |
| Four workers, lending | 14.0, 3.6, 9.9 | 15.7, 5.7, 10.9 | 9,200, 3,200, 5,900 |
| Four replicas | | | 13,000, 4,800, 8,500 |
| `opens.toml`, which has 3 links: eight workers, lending | | | 11,300, 5,600, 9,200 |
| `opens.toml`: six socket threads (ba5a0d5) | | | 17,400, 7,300, 12,700 |

With one link on five CPUs, which the rest of the network shared, a second worker lowered both rates by 2 to 26%. I did not
find out why. A loop that waits for a lock counts as busy, so perhaps no worker looked free; or the link's worker waited
for the borrower's system calls. The same doubt applies to the two threads at 51%, which may have been blocked and not idle.

## Light load

On the slice most of a packet's cost is the wakeup, so workers start on one thread.

**Wrong guess: the share of time that a loop does not wait says when to spread.** Four slices on 8 vCPUs each left no spare
CPU. Every loop then looked busy while it waited for the scheduler, and 8 workers made 0.42 Gbit per CPU-second, as with
a thread each (0.43), against 0.70 for one worker. Spreading now also needs 70% of CPU time, and returning uses CPU time only.

The connectors' Gbit per CPU-second, with the lending build:

| | One worker | Eight that share a thread | Eight with a thread each | The single loop before |
|---|---|---|---|---|
| The slice, two at a time on 16 vCPUs each | 0.594, 0.616, 0.562 | 0.580, 0.598, 0.546 | 0.487 | 0.607 |
| A fifth of it, with one connector, on 5 CPUs | 0.67, 0.72, 0.74 | 0.77, 0.72, 0.74 | 0.60, 0.66, 0.61 | |

## What is one for the process

| State | How |
|---|---|
| `buffer_limit`, and an identity's memory, streams and circuits | Atomic budgets |
| A service's `max_streams` and `max_pending_connects` | One lock for the check and the count; waiting streams hold tickets |
| A service's `rate_limit` | One bucket and one queue of turns. A turn is paid when granted, and the unused part returned |
| Revocation | The worker that adopts a directory visits every session. A handshake looks again after it has added its circuit |
| Relay selection, status, drain, health | Shared; only a link's owner dials, closes or writes to it |

Handshake queues are per worker, because they ration its CPU.

## Left

- A link's reads, writes and cryptography stay on its worker, and a session's sockets on one worker.
- Opens: measure the time that workers wait for locks, and each worker's share of the sessions. Fixed sessions did better
  there, so serving only connects and short streams on a fixed worker is the next design to try.
- The thresholds for spreading and returning were chosen by reasoning, not fitted.
