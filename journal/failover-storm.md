# The first seconds after a relay fails

**Decision: sessions in use move first, idle ones at a rising rate within 0.9 s, and their hedges are rebuilt after 2 to 10 s.**
For half a minute an idle session builds nothing else and draws no conclusion from a late reply. An entry tells its
clients a few at a time. Under a black hole this cut other circuits' p99 from 934 to 173 ms on six full cores.

## Problem

Circuits that avoid a failed relay may gain 20 ms at p99. On a quiet 32-core machine, a kill of a relay with 20,000
active circuits added 40 ms over the next 15 s (one run, commit 09d430a). By second it was 281, 7, 8 and then 1 ms, so
the standby rebuilds, already spread over 10 s, were not the cause. The failover was: all sessions resumed within 0.39 s.

A profile of that burst at 30% scale was flat. A connector spent about 36 µs per session, on two log lines, tables and
allocation, which is 0.18 s for its 5,000 sessions. Activations share the interactive lane with keystrokes, so no faster
code would make that fit. They have to arrive more slowly than they are served.

## First design

- A session that has been idle for 2 s moves within 0.9 s, or a third of its remaining time. It moves as soon as its
  application writes. The cost is that a service's first push after the failure can wait that long.
- The connector interrupts 32 sessions per round.
- A lost entry is dialed again within 1.5 s, unless a session needs a build.
- A drain spreads moves and standbys as a failure does.

These were measured only together, once, at 30% scale on 6 busy vCPUs. After a kill, the added p99 fell from 202 to 97 ms.

## With path delay

On loopback the bottleneck is the CPU. On 15 machines with a 150 ms path it was not: relays were 14 to 40% busy while
other circuits' keystrokes took 300 to 500 ms longer, and their lanes waited for the socket. A connector's link carries
about 0.2 MB/s before the failure, so its TCP windows are small, and a wave of 1 MB takes several round trips to open them.
I inferred that from the wait counts and the sizes, and did not trace the windows.

Each run had three faults, 35 s apart, among six relays. Only the first finds disjoint standbys: those rebuilt while a
relay is down share one with their active path, so in the later faults thousands of sessions need a new circuit.
Each column is one run. Cells are the p99 excess of other circuits' keystrokes in the worst second and over 15 s, in ms,
and the streams lost. `ping` over the same hops had a p99 excess of 18 to 39 ms.

| Fault | A | B | C | D |
|---|---|---|---|---|
| First | Kill: 86, 38 | Pause: 406, 61 | Black hole: 75, 20 | Pause: 126, 58 |
| Second | Pause: 516, 299, **103 lost** | Kill: 393, 115 | Kill: 418, 126 | Kill: 256, 86 |
| Third | Black hole: 565, 207, **1 lost** | Black hole: 319, 57, **14 lost** | Pause: 328, 68 | Black hole: 430, 178 |

- **A** (`302d22c`). The connector sent [`Interrupted`](failure-detection.md#the-connector-tells-the-client) for every
  session at once, which was half as many cells again, in the worst 100 ms. Standby rebuilds began in the same second as
  the urgent builds, and took the relays to 100%.
- **B** (`3c972ae`). `Interrupted` waits until 0.5 s and two round trips before the deadline, and standbys wait 2 s.
- **C** (`0398025`). "Idle" means 0.25 s instead of 2, which shrinks the first wave, and the idle sessions' times are the
  square root of a uniform draw, so that their rate rises as TCP's windows do. It also has the fix below.
- **D** (`f824daa`). After a crash, idle sessions without a disjoint standby wait for their turn too. The p99 pause of the
  streams in use fell from 1.79 to 1.08 s. Its hosts were noisier than C's, and nothing changed for silent failures, so its
  first and third rows show the spread between runs.

**B's 14 lost streams were a bug that no load had caused.** Two clients had replaced a failed second entry by a relay that
their active paths already crossed. When that relay hung, they were told so by name, and still activated the standbys that
started at it. That idle link took 1.7 s more to go silent, and the build ended 60 ms after the connector's deadline. A
build now races such an activation at once. 1,600 simulated double faults had not found it: it needs the new entry to be
slightly nearer than the old, and the simulator's relays were all equally near.

## The relays' own burst

Back on loopback, at full size on 32 otherwise idle vCPUs, one second after each fault still had an added p99 of 84 to 179 ms.
Over 15 s it was 1 to 7 ms in seven runs, and 34 and 94 ms in two black holes. I blamed that second for those two. But the
script injected a black hole 7 s late, so their 15 s also included the closing of all 40,000 streams. A later such run, on a host
that added 10 to 40 ms before the fault, had 1,735 ms. The load now lasts 10 s longer.

**Wrong guess: it was the connectors again, or the generator.** A temporary log of every round over 1.5 ms showed the connectors
at 7 ms at most, and every surviving relay with two or three rounds of 30 to 60 ms in a row. Rounds bound bulk work, but serve
every interactive connection that is ready. An entry wrote a `Destroy` to about 1,300 clients in one round, and read their
activations and pings in the next.

A `Destroy` for a client now waits for its link's next record or for its turn, under the quota that handshakes use (`8712855`).
The longest round fell from 40–62 to 15–26 ms, and the worst second's added p99 from 90–128 to 40–48 ms, in three runs each
with that log. The pauses did not change. What remains is the removal of about 8,000 circuits in one or two rounds.

## Subflows made the burst sustain itself

With hedges, copies and relays that report their health, the same fault kept the network saturated until the run ended.
These are single runs of `busy-relay-faults/black-hole` at a quarter of the size, with every process on six shared cores.
Counters by cause in the client showed each step; a profile was flat and showed none.

| Change, each on top of the last | What it removed | Other circuits' p99, ms | Last report, s |
|---|---|---|---|
| None | | 934 | 7.9 |
| A relay asks all circuits to leave only from 100 ms of extra delay, not 40. A planned move probes its target first. Reviews wait for events, not a 50 ms poll | 21,000 notices in 2 s, and moves onto standbys that started at the dead relay | 573 | 3.9 |
| A late `Break` exchange of an idle session starts no copies, and no bypass for 1 s. Idle sessions only restore their hedge | 3,200 urgent builds in 2 s | 247 | 3.5 |
| Entries are checked every 500 ms while there are enough; runs carry load marks | 3,500 wakeups a second | 193 | 3.4 |
| A review dials an entry only if the whole path would be better. A session counts as in use only if it was at the failure too | A third of the dials, and most builds of a third subflow | 173 | 3.4 |
| The design with one circuit and a standby | | 4 and 36 | 3.3 |

The affected keystrokes wait 0.3 s instead of 2.3 s, but on full cores the others still pay for that. The first guess was
that the load generator's clients were merely too slow. They were saturated, but by work that they had caused.

## A site that stays down

A memory benchmark paused all connectors of a site, and the relays stayed at 125% of a core with nothing to forward. A build
starts its first handshake beside the status query, to save a round trip. So each retry cost the entry a handshake only to learn
that no connector was attached, about nine times per stream, and the backoff began again with the application's next attempt.

| Option | Result |
|---|---|
| Refuse at once for some seconds after a refusal | Not built. A stream that is opened just before the connector returns would fail |
| Keep the first hop and repeat the query | Not built. It still costs a handshake per session |
| Remember the site for 2 s, and share one query every 250 ms among its sessions | Kept (`3745110`) |

| 30,000 streams reconnecting, three alternating runs | Before | After |
|---|---|---|
| Mean relay CPU from 7 s after the fault | 123 to 125% | 22 to 25% |
| Circuits built for nothing, per relay, in 16 s | 140,000 to 152,000 | 33,000 to 40,000 |
| In the simulator, for 50 streams of one client | 459 | 1 |

The remaining builds are probably those of the interrupted sessions in their 4.5 s. They do not poll, because a query before the
handshake would cost a round trip that their streams do not have.

**The first version refused streams up to 4.75 s after the connector had returned.** The independent check found this with a
satellite client whose polled entry hung: 1,211 wrong refusals in 48 seeds, against 16 without polling. A poll did not ping its link, so
the site's record expired, and the next build trusted the other entry's old answer. Either fix alone left 20, all within 0.3 s of the
restart. Both are in: a poll pings, and a build to a site with no known connector uses no cached answer. It does accept
the answer to a query in flight, so with other timings a satellite client was still refused up to 1.1 s after the restart.
With 20 sessions at 128 kbit/s, wrong refusals fell from 715 to 27 and timeouts rose from 6 to 129, probably because the link was full.

## Not built

- **Removing a failed link's circuits over several rounds**, as the connector does. A circuit would then outlive one of its
  sides while cells still arrive, and the simulator, which has no CPU time, would never interleave the two.
- **Activations in the bulk lane** would let keystrokes overtake them at every hop. They would then wait for the pacer and
  for other users' downloads, and a stream's next interactive cell could overtake its own activation.
- **No exchange for idle sessions:** each end would move to the standby by itself. Both would then report a resumption
  that nothing has confirmed.
