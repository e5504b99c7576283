# Choosing a lane, and pacing small writes

**Decision: the sending endpoint paces the interactive lane by its queueing delay, and a stream's lane follows its backlog.**
Small writes that are 19% of 512 kbit/s delayed keystrokes by 4 to 5 s at p99, and now by 0.12 s. A video frame beside the
same user's download took 395 ms at p99, and now takes 61.

## Problem

A write of 40 bytes takes a cell and a packet, 340 bytes on the wire, and nothing limited such writes. A relay cannot help:
sealed cells can be neither merged nor reordered, so pacing the lane there would only move the queue from the modem to the
relay, with the keystrokes still in it. And a stream regained the short lane only once all its bytes were confirmed, which
for video is never.

## Design

- **The write pacer** (`write_pacer.rs`) takes the least RTT sample of each round trip, above the subflow's base RTT. If that
  queue is longer than two intervals, the interval between batches rises. Otherwise it decays, to 0 on an idle link. A batch
  is two cells.
- **No write waits for longer than one interval.** What does not fit in its batch takes a paced lane, the largest backlogs
  first. So a false signal, such as a competitor's queue, costs at most 25 ms or an eighth of the RTT, and starves nothing.
- **A stream that has been idle for 100 ms** may use four intervals in advance, so keystrokes pass the writers.
- **The link's pull checks a window.** With 8 KiB or an RTT of 40 KiB/s unacknowledged, the interactive lane takes only keystrokes and control signals.
- **A stream without a backlog earns the short lane** at 1 MB/s. One whose backlog exceeds 104 KiB leaves it after one turn if
  other streams wait there.
- **Small writes that fell behind get half of the short lane.** Beside 300 transfers on 1 Mbit/s, an equal share is less than a
  typist's rate. After a pause of 5 s the keystrokes then stayed 28 s behind, and now they are back within 10 s.

## Options

| Option | Result |
|---|---|
| A write's cost rises with delay, and an offender is demoted for 10 s | Failed earlier ([limits-31](bugs/limits-31.md)) |
| A window of cells on the interactive lane, with all lanes chosen at the pull | Built earlier, and its code is lost, so these results are unreproduced. It met the rows for small writes and video, took 251 ms in overload, and fixed failover-132. It was worse for 60 typists beside an upload, needed 8 s for 64 opens, and failed five simulator tests beneath the [port's controller](shared-bottleneck.md) |
| A fixed rate for each stream or session | Not built. It cannot tell 40 bytes every 20 ms from a key that repeats every 30 ms |
| **An interval from the queueing delay, with overflow to the paced lanes** | Chosen. Nothing changes without a queue, and the link's controller alone decides how full the link is |

## Results

Simulator, six relays, three seeds, seconds 5 to 45 of the load. A model chose the constants on the rows marked with `*`. One
stream types five keys a second unless the row says otherwise. Links have an RTT of 80 ms, and times are in ms.

| Load | Keystroke p99, before | After | Payload in kbit/s, before | After |
|---|---|---|---|---|
| 6 streams of 40 bytes per 20 ms, 512 kbit/s * | 4,260 to 5,476 | 120 to 123 | 93 | 96 |
| One stream of 80 bytes per 4 ms * | 180 to 226 | 137 to 146 | 155 | 160 |
| 6 streams of 40 bytes beside a download | 6,406 to 11,985 | 288 to 314 | 150 | 315 |
| 100 streams of 60 bytes per 150 ms | 11,731 to 19,202 | 282 to 316 | 244 | 325 |
| 12 streams of 200 bytes per 20 ms * | 16,572 to 21,414 | 199 to 217 | 243 | 431 |
| The same as uploads | 3,015 to 4,616 | 199 to 222 | 464 | 419 |
| 60 streams of 40 bytes per 20 ms, 5 Mbit/s * | 469 to 567 | 86 | 961 | 960 |
| 30 of them on 2 Mbit/s, 700 ms, 0.5% loss | 3,064 to 8,143 | 893 to 1,266 | 492 | 513 |
| 3 of them on 128 kbit/s, 600 ms | 19,464 to 19,644 | 4,776 to 5,091 | 36 | 51 |
| One download, 512 kbit/s | 208 to 230 | 187 to 201 | 436 | 434 |
| 60 typists beside an upload, 5 Mbit/s * | 93 to 97 | 92 to 96 | 3,632 | 3,646 |
| The same at 20 keys a second * | 122 to 134 | 126 to 135 | 1,317 | 3,374 |
| 8 such typists beside downloads, 1% loss * | 127 to 141 | 132 to 145 | 3,410 | 3,333 |
| 33 keys a second beside four downloads, 5 Mbit/s | 87 | 87 | 4,486 | 4,486 |
| The same with 3% loss | 142 to 148 | 137 to 142 | 3,974 | 3,962 |

Most of the slow cases interrupted streams before, and none does now. The median of the eight typists under loss rose from 93 to
about 105 ms, because they wait for batches while a retransmission looks like a queue.

On real processes, one run each on a busy host, from `scenarios/applications.toml`:

| Case | Before | After | Target |
|---|---|---|---|
| Small writes: keystroke p99 | 6,881 | 124 | 130 |
| In overload | 33,161 | **247** | 200 |
| Video beside a download: frame p50 and p99 | 360, 489 | 61, 101 | 120 at p99 |

## What each change gained

| Change | Before | After |
|---|---|---|
| The pacer, with an interval that halves in 2 s and rises by a quarter | Small writes: p99 4,260 to 5,476 | 144 to 148 |
| Halving in 6 s, rising by half, a base RTT that lasts for minutes | 144 to 148; 60 writers on 5 Mbit/s, 190 to 226 | 120 to 123; 86 |
| Earning the short lane | Video p99 392 to 396 | 61 |
| A window at the pull: 16, 12 and 8 KiB | 64 opens at 128 kbit/s: 18 s | 3.3, 3.2 and 2.3 to 2.8 s |
| The short lane leads for at most 1 s of the link's rate | Waits of 5 s after a crash at 128 kbit/s: 18 of 200 runs | 13 |
| A transfer leaves a contended short lane | 13 of 200; a light stream 90 kB behind after an outage | 5; under 12 kB |
| The bulk window starts from a shrunken short one | Overload: p99 238 to 256, 370 kbit/s | 199 to 217, 431 kbit/s |

## Failures and wrong guesses

1. **One queued batch in place of two, or a slower decay,** gave 110 to 115 ms for small writes. But eight typists beside a
   download on Wi-Fi went from a p99 of 50 ms to 57 or 66, because the link's own target looked like their queue.
2. **A smaller least window** (8 to 16 KiB in place of 24) did not shorten the waits at
   128 kbit/s: 15 to 32 of 200 runs. They came from streams that reached the bulk lane one after the other, where the first took
   the whole window.
3. **Earning the short lane was expected to fix failover-132.** The stream did stay there, but so did the first 104 KiB of twelve
   downloads, which left it exactly its own rate.
4. **A fixed window of 8 KiB** cost six opens with 1,800 bytes each another round trip on a fast path of 600 ms, as a model tester
   found: 1.27 s in place of 0.68. The window now grows with the RTT. Below about 225 ms the sixth still waits. A least window of 10 KiB,
   or 64 KiB/s, took the longest keystroke beside 64 opens at 128 kbit/s back to 3.2 s.

## The headline

In the simulator, 24 cases of `scenarios/access-link.toml` had the typist's own transfers and five seeds each. The median p99 fell in
most. It rose by more than 1 ms in three: by 7 and 21 ms under bursty loss, and by 12 ms for cellular downloads, all within the spread
of the seeds. The hotel link has 87 ms. The simulator cannot run the cases with other clients' transfers.

## 5,000 circuits on one link

Simulator, one seed. A site's only link has 100 Mbit/s, and 100 clients with RTTs of 10 to 200 ms have 50 circuits each. 1,000 circuits
have a reader that has stalled. The figures are of seconds 45 to 60, and a keystroke's unloaded median is 58 ms.

| Backlogged circuits | Slowest client over the mean | Slowest circuit | Goodput, Mbit/s | Keystroke p99, ms |
|---|---|---|---|---|
| 100 downloads | 1.00 | 1.00 | 93 | 66 |
| 100 uploads | 0.98 | 0.98 | 92 | 66 |
| 4,000 downloads | 0.81 | **0.43** | **79** | 66 |
| 4,000 uploads | 0.88 | **0.06** | **69** | 67 |

No stream was interrupted. With 4,000 backlogged, a circuit's share is 3 kB/s, and the first windows of the stalled ones are still
being filled. That probably explains the goodput, and was not traced.

## Datagrams

A flow's excess waited at the entry relay, in the 2 RTT + 0.3 s of the session's window. While a channel carries datagrams, a second
limit (`datagram_limit.rs`) now holds that queue near 15 ms. Real processes, 5 Mbit/s and 40 ms each way, a download at twice that
rate, one or two runs each on a busy host:

| Version | Delay, p50 and p99 | Mbit/s | With 1% loss | Mbit/s |
|---|---|---|---|---|
| Before | 333, 488 | 4.2 | 389, 799 | 4.0 |
| Shrinks after one late round, grows by the delay's ratio | 106, 139 | 4.5 | 142, 555 | 2.7 |
| Growth that doubles, which long paths need | 107, 147 | 4.4 | 141, 379 | **1.4** |
| Shrinks after three late rounds | 111 to 115, 167 to 186 | 4.5 | 158 to 171, 374 to 493 | 3.1 to 3.5 |
| **The same, and a late round undoes the last growth** | 111, 164 | 4.5 | 159, 375 | 3.4 |

The first version used 7% of a path with an RTT of 700 ms, where each answer released a burst that looked like a queue. A shorter
age in a lasting overload took uploads from 117 and 153 ms to 78 and 83.

A trace of each answer showed what set the p99. On a full path a round's answers took 93 to 120 ms, against a target of 102. One
timely answer was enough to double the growth, so the size overshot by 15 to 30%, and answers then took 135 ms. These rules were run
beside the old one, on two busy CPUs. Each figure is one run of 16 s, at 5 Mbit/s and 40 ms each way unless its column says otherwise.
A step is the bytes of 15 ms.

| Growth | p99, ms | Mbit/s with 1% loss | 20 Mbit/s, 25 ms: p99; Mbit/s with loss | 3 Mbit/s, 300 ms: Mbit/s |
|---|---|---|---|---|
| Doubles after one timely answer, from 1/4 step | 160 to 189 in 11 runs | 2.9 to 3.6 | 161 to 167; 9.1 to 9.9 | 1.11 to 1.18 |
| The same from 1/16 | 145 | 3.1 | | |
| Doubles after a timely majority, and is otherwise 1/4 | 127, 143, 144 | 2.9 to 3.3 | | |
| The same, from and otherwise 1/16 | 120, 120, 121, 130 | 2.7 to 3.0 | 113; 6.8 | 0.73 |
| The same, from 1/4 if no answer was late | 121, 123, 144 | 2.9 to 3.4 | 111; 6.1 | 0.69 |
| **Doubles from 1/4 after a timely majority, and is otherwise 1/16** | 123, 130, 145, 146 | 2.9 to 3.3 | 139; 7.7 | 1.04 |

The fourth row meets 140 ms in every run, and takes a third of a long path's goodput, so it was not chosen. Halving the sender's age limit and
backlog made the third row worse, at 158 ms.

## Not reached

- **Overload on 512 kbit/s misses 200 ms.** One download alone has a p99 of 190 to 200 there, so the rest is the link's pacer: a
  packet takes 23 ms, and probes are trains of three. Records of two or three cells below 1 Mbit/s would shorten that.
- **Batches beside a download on 512 kbit/s** give a p99 of 300 ms. The pacer charges interactive bytes only with its next record,
  and at most that record's size.
- **Downloads of datagrams miss 140 ms at p99 in two of four runs,** by 5 and 6 ms. The sender finds spare rate only by building a queue,
  and learns of it a round later, so each rule above trades that queue against the time to recover from a loss. A mark from the relay that
  holds the queue would tell it from a retransmission.
- **A flow that overloads a path of 600 ms** gets a third of its rate in its first 20 s.
- **Copies double the cost of batches,** because the session's own queue makes replies late.
- **At 128 kbit/s,** three streams of small writes still delay keystrokes by 5 s. And 64 opens with 3,000 bytes each took 38 s in
  place of 20 on real processes, and 22 to 33 s in the simulator, with 1.5 to 3 times their bytes on the link. That was not traced.
- **Data that may overtake its `Open`** would remove the window's round trip. The connector would have to hold it.
- **A keystroke still costs 800 bytes.** 450 needs a cell of 128 bytes ([cell-format.md](cell-format.md)).
