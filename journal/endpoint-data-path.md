# One stream through the endpoints

**Decision.** A client moves bulk data on its one thread, reads straight into the send buffer, and sets Reno on loopback
application sockets. That gave 6.42 Gbit/s down and 5.34 up, against 5.70 and 5.29 with the socket calls on another
thread, and 3.33 and 3.26 for HAProxy. Only the HTTP proxy has a thread of its own, which gains a quarter on uploads.

**Result: one stream runs at 1.4 to 2.0 times the HAProxy chain on Zen 3, depending on the interface,** with the client
on one thread. Moving its bulk socket calls to another thread was built twice and removed twice. The first sections
describe the state before AEGIS protected TLS records, when the ratio was 1.0; [Second round](#second-round) has the rest.

## Problem

One stream ran at 4.2 to 4.6 Gbit/s by SOCKS5, 1.46 to 1.49 times the HAProxy chain on Zen 5, with the client at 100%
of a core. The client does a relay's work on one link, and three more layers.

Shares of the client's CPU time, from `perf`:

| Part | Zen 5 down | Zen 5 up | Zen 3 down | Zen 3 up |
|---|---|---|---|---|
| Four layers | 32% | 25% | 34% | 30% |
| TLS | 6% | 6% | 19% | 17% |
| Kernel | 45% | 34% | 34% | 33% |
| Of that, the application's socket | 34% | 15% | | |
| Copies in user space | 3% | 14% | 1% | 9% |
| Client, ns per KiB | 2,150 | 2,210 | 1,530 to 1,610 | 1,720 to 1,790 |
| A relay in the same run | 1,390 to 1,450 | 1,380 to 1,460 | 1,380 to 1,560 | 1,480 to 1,560 |

The Zen 5 machine was loaded, and the Zen 3 one quiet. The Zen 3 figures predate `ring` for TLS records, which lowers the
cost of relays and endpoints alike.

**Roofline.** The system calls are already 256 KiB each, one in and one out per round. A client's floor is the kernel,
TLS and four layers, which are 83 and 87% of its time on Zen 3. The chain's ceiling is its slowest process. On Zen 3 an
HAProxy hop moved 4.6 to 5.1 Gbit per CPU-second and a relay 4.6 to 5.9, because both pay the same kernel and TLS. A
client that cost nothing would therefore reach about 1.2 times HAProxy there.

## Bulk socket calls on another thread

The [connector's jobs](stream-opens.md) were extended to bulk transfers, in client and connector: while the event loop
was at least half busy, a stream that had moved 64 KiB at once got jobs of up to 512 KiB. The code is commit `2dc5474`,
which the next commit removes. Gbit/s by SOCKS5 on the quiet Zen 3, three runs:

| | Down | Up | Client CPU, ns per KiB |
|---|---|---|---|
| **On the event loop** | 5.23, 4.68, 4.77 | 4.49, 4.57, 4.70 | 1,530 to 1,790 |
| Jobs | 4.38, 3.84, 3.98 | 3.58, 3.42, 3.27 | 2,000 to 2,330 |
| Jobs, and 1 MiB of read-ahead instead of 256 KiB | 5.49, 4.44, 4.91 | 4.78, 4.81, 4.32 | 1,800 to 2,170 |
| The same, and `TCP_NOTSENT_LOWAT` at 512 KiB | 5.42, 5.01, 5.35 | 4.17, 4.59, 4.86 | 1,780 to 2,080 |
| On the event loop, with Reno on application sockets instead of BBR | 5.68, 4.47, 5.22 | 4.29, 4.60, 4.57 | 1,390 to 1,880 |

- A stream has one job at a time, so with 256 KiB of read-ahead the link ran dry while each read was away.
- **Wrong guess: the event loop would lose the whole cost of the socket.** In a download it gained a copy into the job,
  6% of the client's time, and about as much again for waking the thread.
- The relays were 83 to 93% busy in every run with the longer read-ahead, so there was little to gain.
- The larger `TCP_NOTSENT_LOWAT` may gain a tenth downward, and would let each stalled stream hold eight times as much
  in the kernel. Reno is within the noise.

On Zen 5 the client costs half as much again as a relay, so the jobs might pay there. No quiet Zen 5 machine with enough
CPUs was available to show it. Handing the engine's buffers to the job without a copy, and sealing TLS records on a
second thread, were not built.

## The HTTP proxy's thread

A plain request passes through hyper twice and through the library's pipe, which all ran on the client's thread.

| Gbit/s, three runs | Down | Up |
|---|---|---|
| On the client's thread | 4.40, 3.82, 4.00 | 4.12, 3.77, 4.40 |
| **On its own thread** | 4.20, 3.95, 4.35 | 5.20, 4.38, 5.36 |

Uploads gain a quarter, and downloads nothing, because the connector is then as busy as the client. A CONNECT socket
moves to the client's runtime, so a tunnel's keystrokes meet no second thread.

## An echo on an idle path

`strace` shows the minimum: each of the five processes makes one `epoll_wait`, one `recv` and one `send` per direction,
on one thread. An endpoint adds one `ioctl` after it has written to the application. A credit frame, when one is due,
follows the cell. In the client's profile, 40% is the scheduler's switch and the wakeup of the next process, and no
function of Weir exceeds 1.3%. Nothing was changed.

**Wrong guess: Weir was slower than HAProxy here,** by a median of 1.13 against 0.94 ms on a loaded machine. On the quiet
one it was faster in each of three runs: medians of 0.59 to 0.64 against 0.67 to 0.78 ms, and p99 of 1.04 to 1.16 against
1.21 to 1.30.

## Second round

With AEGIS in TLS records and cheaper relays, the client cost 1.7 times as much per byte as a relay on Zen 5, and the
connector 1.3 to 1.5. Of the client's time, AEGIS was 28 to 36% and the kernel 43 to 45%. Copies were 13% of an upload.

Commit `5be99f7` has each change behind a variable. Gbit/s by SOCKS5 on the quiet Zen 3, as the median and range of six
runs of 1.5 s, with two networks running side by side. Each row adds to the one above, up to the bold one.

| | Down | Up |
|---|---|---|
| Start, with AEGIS-128L | 5.47 (5.11-6.06) | 5.29 (4.15-5.60) |
| AEGIS-128X2 for the layers | 5.30 (4.96-5.70) | 5.09 (4.72-5.77) |
| Reno on application sockets | 6.33 (5.12-6.96) | 5.01 (4.71-5.80) |
| 238 KiB per round instead of 256, which fits one write to a link | 5.89 (5.39-6.77) | 4.90 (4.60-5.67) |
| **Reads straight into the send buffer** | 6.42 (5.79-6.52) | 5.34 (4.69-5.71) |
| The bold row, and 1 MiB of read-ahead | 6.43 (5.07-6.75) | 5.55 (4.62-6.02) |
| That, and bulk reads on another thread | 5.95 (5.15-6.70) | 5.44 (5.01-5.80) |
| That, and writes too, with `TCP_NOTSENT_LOWAT` at 512 KiB | 5.70 (5.29-6.53) | 5.29 (4.70-5.66) |
| HAProxy | 3.33 (3.13-4.07) | 3.26 (2.66-3.67) |

All the ranges of Weir overlap, so only the larger steps mean much. Most of the gain since the first round is the TLS
change and the relays. On the shared Zen 5, in two or three alternating runs of each:

- **Reno** took downloads from 4.37 (4.34-4.39) to 5.24 (5.08-5.40). This machine's default is BBR, whose pacing timers run
  on the client's thread. It is set only towards loopback addresses, where there is no congestion to control. The first
  round had found it within the noise, because the relays were the limit then. HAProxy's chain runs with the default.
- **The smaller round** gave 5.56 against 5.24 down and 4.48 against 3.94 up. Zen 3 did not confirm that. It is kept
  because it costs nothing.
- **Direct reads** took uploads from 4.14 (3.95-4.17) to 4.53 (4.48-5.20). Copies fell from 15% of the client to 7%, but the
  kernel's copy rose from 5% to 10%, presumably because it now takes the cache misses of a buffer of several megabytes.
  `VecDeque` does not lend its free space, so the send half has its own ring buffer.
- **Wrong guess: the remaining copy waits for memory.** Prefetching the next cell's bytes gave 4.50 against 4.68.
- **Wrong guess: sealing a run layer by layer would overlap the cipher's setup.** In a loop over 15 cells, four layers of
  AEGIS-128X4 took 418 ns per cell that way, and 411 cell by cell.
- Reads on another thread gave uploads 5.11 against 4.68, and nothing on Zen 3, where the relays are 80% busy.
- The longer read-ahead is within the noise, and would let each blocked stream hold four times as much.

Uploads through a socket remain the slowest case. The library and a plain HTTP request reach 7.2 Gbit/s, because the
client's thread reads no application socket for them. A job that hands its buffer to the engine without a copy was not
built.

### Small transfers

A 1 kB request takes 1.3 ms by a forward and 1.7 to 1.9 by SOCKS5 or CONNECT, whose reply must wait for the service.
`weir connect` takes 5.9 ms. Its trace shows process startup and two control requests, and no single large cost, so it
was left. The p99 of 100 kB requests was 20 to 34 ms on every interface, in runs of about 150 requests that start with
a cold circuit, and the library's p99 for 1 kB was 44 to 64 ms. Neither was investigated.

## Figures of earlier versions

These were the manual's page until they were older than the code. The figures are from a quiet virtual AMD EPYC (Zen 3) with 32 vCPUs and Linux 7.3, on loopback, with every byte verified.
The peers are HAProxy 2.6.12, as a chain of three TLS hops, and Tor 0.4.9.11. Each figure is the median and range of
three runs, and each ratio is to the peer in the same run. Apart from those of the connector's workers, they are of wire protocol 1, and predate two more changes: the layers used AEGIS-128X2, which
was no faster than today's AEGIS-128L, and `weir connect` sent with BBR instead of Reno.

| Case | Target | Measured | |
|---|---|---|---|
| One download, by each interface | 1.5 × HAProxy | Medians of 1.58 to 1.92 × | Met; five interfaces missed it in one run |
| One upload, by each interface | 1.5 × HAProxy | Medians of 1.58 to 2.02 ×, and 1.44 × by `weir connect` | Missed by `weir connect`; three others missed it in one run |
| Relay CPU per circuit built | Half of Tor's | 139 µs (127 to 146), 0.52 × (0.48 to 0.56) | Missed |
| Streams opened per second, one connector | 20,000 | 9,400 with [four workers](#connector-workers) | Missed |
| Echo on an idle path, p99 | At most HAProxy's | 1.25 ms (1.14 to 1.29), 0.88 × (0.85 to 0.89) | Met |

### Each interface

A transfer is one stream for 2 s. The last two columns are the median time of a request on a new stream, from the connect
to the reply's last byte, at 50 requests a second, with all interfaces running at once on 4 CPUs each.

| Interface | Download, Gbit/s | × HAProxy | Upload, Gbit/s | × HAProxy | 1 kB, ms | 100 kB, ms |
|---|---|---|---|---|---|---|
| SOCKS5 | 6.94 (6.03 to 7.07) | 1.92 (1.32 to 1.99) | 6.04 (5.86 to 6.54) | 1.69 (1.35 to 2.09) | 1.7 (1.7 to 1.9) | 2.8 (2.7 to 2.8) |
| Forward | 6.82 (6.57 to 6.87) | 1.85 (1.51 to 1.88) | 5.67 (5.59 to 6.47) | 1.58 (1.29 to 2.07) | 1.3 (1.2 to 1.3) | 2.1 (2.1 to 2.4) |
| HTTP CONNECT | 6.73 (6.68 to 6.79) | 1.85 (1.46 to 1.93) | 5.74 (5.69 to 5.93) | 1.66 (1.31 to 1.83) | 1.9 (1.7 to 2.0) | 2.9 (2.5 to 3.0) |
| Plain HTTP request | 6.88 (6.48 to 6.90) | 1.88 (1.42 to 1.97) | 7.22 (6.31 to 7.60) | 2.02 (1.76 to 2.02) | 1.6 (1.5 to 1.7) | 2.6 (2.5 to 2.6) |
| `weir connect` | 6.30 (5.72 to 6.71) | 1.64 (1.47 to 1.71) | 5.17 (5.03 to 5.87) | 1.44 (1.36 to 1.61) | 5.9 (5.2 to 6.0) | 6.8 (6.6 to 7.0) |
| Library | 6.30 (5.83 to 6.67) | 1.58 (1.46 to 1.81) | 7.16 (6.37 to 7.28) | 1.78 (1.68 to 2.29) | 1.5 (1.4 to 1.6) | 2.4 (2.3 to 2.5) |
| HAProxy chain | 3.68 (3.49 to 4.56) | | 3.58 (3.13 to 4.33) | | 51.3 (49.8 to 56.9) | 50.9 (40.5 to 51.2) |

The client's one thread limits a transfer, and the relays are about 80% busy. `weir connect` starts a process for each
request. HAProxy makes new TLS connections for each.

### Building circuits

Eight clients keep 50 builds in flight each, through three relays, and open no stream. Tor's relays take 263 µs (259 to
267) per circuit, as the mean of the three positions. About half of Weir's time is X25519. Weir's relays also forward the
connector's handshake and the session's activation, which Tor does not have. A connector takes 245 µs (240 to 246).

### Connector workers

`scenarios/connector-workers.toml`, one run each, built without LTO. Workers divide the connector's links, so relays with
few workers leave some idle.

| | One worker | Four workers | Four replicas |
|---|---|---|---|
| Download, Gbit/s | 6.0 | 19.4 | 18.4 |
| Upload, Gbit/s | 5.4 | 16.7 | 20.4 |
| Opens per second | 5,500 | 9,400 | 13,100 |

### Memory after a peak

RSS in MiB before the load, at its peak and 30 s after it, with 8,000 clients, 12,000 streams and 1 Gbit/s offered
through three relays and one connector. These three runs are from a shared Zen 5 machine.

| | Before | Peak | After | Descriptors before and after |
|---|---|---|---|---|
| Connector | 18 | 123 to 142 | 27 to 28 | 15; 17 to 18 |
| Relay | 18 | 69 to 77 | 23 to 30 | 20 to 21; 22 to 25 |
