# Stream opens at a connector

**Decision.** Workers have replaced the socket threads; `connector-workers.md` compares them. The log formatter and
`IP_LOCAL_PORT_RANGE` stay.

**The first decision: one event loop owns the protocol, and hands batches of socket calls to other threads when at least four are
waiting.** That took one connector from 8,100 to 25,900 opens a second. The target is 20,000.

## Problem

One connector opened 3,400 to 4,300 streams a second on a loaded machine, at 100% of a core. An open here is a whole
life: connect, one round trip, FIN in both directions, close, and two lines of the access log.

`perf` on that machine (Zen 5, 244 µs per open) and `strace -c`:

| Part | Share | Detail |
|---|---|---|
| Kernel, event loop | 65% | 26 calls per open. `send` 16%, `connect` 15%, `shutdown` 11%, `close` 4%, `socket` 4%, `epoll_ctl` 3% |
| User code | 25% | Protocol, log formatting, malloc |
| Log thread | 10% | Two `write` and four `futex` calls per open |

**Roofline.** 20,000 a second leaves 50 µs per open. On loopback each `connect`, `send` and `shutdown` also runs the
service's half of TCP and wakes it. Those three alone are 42% of the 124 µs that an open costs on a quiet Zen 3, so no
tuning of one thread reaches the target. What is left without the service socket is about 38 µs, or 26,000 a second.

## Designs

Only the last was built.

| Design | Why not, or why |
|---|---|
| Workers that share nothing, each with its own links, as in a relay | A session must come back to its worker, so `Extend` needs a worker index and relays need several links to one connector. Service limits, rate limits and status become shared state, and several pacers compete for the site's uplink. Running several connectors already does this |
| One engine behind a lock | The link driver holds it across its own system calls, so the other threads would sleep on it |
| Each socket belongs to a helper thread | Every keystroke crosses two threads, also when idle. The helper must read ahead, outside the budget, or ask first and add a round trip |
| A parallel loop over the ready sockets, joined in the round | The event loop waits for the slowest thread, so the protocol's 38 µs and the socket calls add up |
| **Jobs that borrow a socket** | The loop plans a transfer against the engine, a thread makes the calls, and the loop reports the result. Sessions, limits and resumption are untouched, and an idle connector uses no thread |

The threads are tokio's blocking pool, so they exist only under load. A job carries at most 16 KiB each way, a batch 32
jobs, and a stream has one job at a time. The engine had to keep a read's capacity reserved while acknowledgements
arrive. Streams with a rate limit stay on the loop.

A close can arrive while a job has the socket. The first version kept it in the stream's table entry, which the engine's
next stream overwrites when it reuses the slot; a clean close would have become a reset. Reading the code found it.

## Results

A quiet 32-vCPU virtual AMD EPYC (Zen 3), 256 open loops through five library clients, windows of 3 s.

Thread count, one run each, before the new log formatter:

| `socket_threads` | 0 | 2 | 4 | 6 | 10 |
|---|---|---|---|---|---|
| Opens per second | 8,170 | 10,940 | 19,790 | 25,490 | 25,120 |
| Connector CPU per open, µs | 125 | 217 | 189 | 178 | 195 |

At six threads the event loop is the limit again, which sets the default. **The threads cost half as much CPU again per
open,** in wakeups and in socket state that moves between cores. On five CPUs shared with the relays, clients and
generator they gained nothing: 3,690 against 3,650.

Each log change by itself, three runs each, in opens per second:

| | Six threads | No threads |
|---|---|---|
| Both changes | 25,910, 26,880, 25,760 | 8,160, 8,080, 8,090 |
| With `tracing-subscriber`'s JSON formatter | 23,590, 24,240, 25,100 | 8,050, 7,530, 7,400 |
| With a wakeup of the log thread for each line | 24,560, 24,770, 23,880 | 8,580, 7,340, 8,250 |

- The own formatter gains 7%. The library's validates UTF-8 and makes a `write` call for each fragment of a line.
- The log thread now pauses for 1 ms after each write, which gains 5% with threads. **Wrong guess: it would be the
  largest gain.** It was 13% of the first profile, but without threads its gain is within the noise on a quiet machine.
  The cost is that a SIGKILL can lose about 1 ms more of lines. No line is dropped otherwise.

## The generator

It reached 15,200 a second directly on 8 vCPUs, with one thread that accepted and echoed. With a listener and a runtime
for each of 8 threads on 32 vCPUs, and 256 loops instead of 64, it reaches 55,000. These were not measured separately.

## The search for an ephemeral port

A connector went from 22% to 99% of a core at 14,300 streams to one address. Linux's `connect` tries all ports of one
parity before any of the other, so past half of `ip_local_port_range` every call scans that whole half.

| Option | Why not, or why |
|---|---|
| `bind` to port 0 first | Reserves the port for all destinations, and has its own scan |
| Choose the port in the connector | Must guess which ports other sockets and TIME-WAIT hold |
| **`IP_LOCAL_PORT_RANGE`** | Since Linux 6.8 any value turns the parity rule off. The kernel narrows 1 to 65,535 to the system's range |

CPU time of one `connect` in a script that holds 19,000 loopback connections to one address, with the default range of
28,232 ports, on the loaded Zen 5. Three alternating runs, in µs:

| Connections | Without the option | With it |
|---|---|---|
| The first 14,000 | 38, 36, 36 | 41, 32, 38 |
| The last 4,000 | 3,106, 1,982, 2,053 | 37, 32, 37 |

With no port left, each `connect` still scans them all. The connector then refuses that service's new streams for 100 ms
before it tries again.

## Left

- The event loop's 38 µs: malloc is a tenth of it, and the timer heap, which keeps an entry for 2 s after its stream
  has gone, 4%.
- A client still accepts and negotiates on its one thread, at about 180 µs per SOCKS5 open.
