# Staying calm when every host stalls

**Decision: delay counts only where the alternatives lack it. A relay is degraded only well above the jitter of most relays.
A client adds that jitter and its own stalls to every timeout for a reply, as one margin, and the connector follows it.**
With every node stalled a third of the time, path RTT over the best falls from 3.26 to 1.00 at p90, and circuits built per
circuit in use from 2.32 to 1.07. The price is a keystroke's p99 under those stalls, 836 ms instead of 684, since hedges
come later. On healthy hosts the margin is zero.

## Problem

A run at full size, on hosts that lost about 30% of their CPU time, had 59 of 59 relays degraded, a p90 of 3.2 for path RTT
over the best, six circuits built for each in use, and 7 to 10 connections per client. `scenarios/stalls.toml` shows the same
with 20 relays and 2,000 clients. Traces gave these loops:

| Delay | Response | More work |
|---|---|---|
| A relay's pongs are late on all links | It calls itself degraded by a noisy amount, and asks its circuits to leave | Clients move to whichever relay's last figure was lowest, and on again |
| A reply is late | A hedge, then a move, which marks three relays as slow for 60 s | Suspicion outranks distance, so the next path leaves the region, with a dial |
| A ping is late | Its relay counts as down | A dial to another |
| A bulk record is late | It looks like a retransmission | Several more connections |
| A starting client waits for its CPU | The nearest region measures as far, or the first dial, to a random region, wins | A long first path, and then a move |

## Options for the normal delay

| Option | Verdict |
|---|---|
| Each session infers it from late replies on all subflows | Not built. A lossy access link and two degraded relays look the same, and there hedges and builds are the cure |
| A byte in each pong | Not built. It is fresher, but every idle link pays for it |
| **The lower median of a field in the relays' statuses** | Chosen. No minority can raise it, and a client has it with its first answer. A stale value corrects itself, since each move causes a query |

The margin enters at two places, the time at which a subflow becomes suspect and the time at which a pong is late. Hedges,
copies, moves, bypasses and dials all start from one of those. The silence timeout of a client's link has it too, up to
the 3 s that it may take anyway, since at full size most silent links revived within 2 s. That change was not measured by itself.

## What each change gained

Simulator, variant `short`, 500 clients, seed 1. Each row adds to the one above.

| Change | Relays ever degraded | Stretch p90 | Built per use | Connections | Moves | Keystroke p99, ms |
|---|---|---|---|---|---|---|
| Before | 20 | 3.26 | 2.33 | 4.09 | 1,408 | 692 |
| Relays judge their tail against twice the median tail; the client's margin | 16 | 1.20 | 1.70 | 4.03 | 1,478 | 827 |
| The median is of the *worst* sample; a standby is replaced only for a gain above the margin | 1 | 1.00 | 1.10 | 3.97 | 185 | 823 |
| With a margin: three entry relays, one bulk connection, slower retries | 1 | 1.00 | 1.10 | 3.75 | 174 | 823 |
| A threshold of 2.5 times, and 1.25 for a standing delay | 1 | 1.00 | 1.07 | 3.76 | 33 | 823 |

**Wrong guess: comparing like with like is enough.** Each relay's tail took 4 to 12 s to fill, so the first to get there
were above a median of zero, and evacuated. The worst sample rises two late pongs before the tail does.

With hosts that lose 6 to 70% (`uneven`, four seeds), the worst relays kept crossing the threshold:

| Threshold | Built per use | Planned moves | Keystroke p50, ms |
|---|---|---|---|
| 1.5 times | 1.51 to 1.92 | 1,011 to 2,080 | 169 to 205 |
| 2 times, and 1.25 if standing | 1.43 to 1.63 | 711 to 1,421 | 190 to 222 |
| **2.5 times, and 1.25 if standing** | 1.32 to 1.52 | 559 to 1,056 | 196 to 222 |

Those relays are worse, so leaving them did lower the median. The simulator charges nothing for a build, and a real host does.
A high threshold alone would hide 300 ms of added delay among stalls. Stalls leave some pongs on time, so six late ones in a
row tell the two apart.

**Wrong guess: the long first paths came from timing the regions in user space.** With the kernel's RTT, the ramp's p90 on real
processes went only from 21.8 to 17.9. Racing the first, uninformed dial left it at 17.9, because a stall of the near relay
let the far one win. Canceling that dial when a region is within 50 ms gave 1.2.

## Results

Simulator, 2,000 clients, seed 1, before and after. `long` adds stalls of 1 to 4 s at two relays, a connector and 400 clients,
and `faults` then goes through nine faults, and has its built circuits and connections at the end.

| | `quiet` | `short` | `uneven` | `long` | `faults` |
|---|---|---|---|---|---|
| Interruptions | 0 | 0, 0 | 0, 0 | 6,308, 6,488 | 42,849, 42,639 |
| Reported at one end only | 0 | 0, 0 | 0, 0 | 0, 0 | 2, 0 |
| Lost streams | 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Stretch p90 | 1.00 | 3.26, 1.00 | 21.8, 1.20 | 3.26, 1.00 | 21.8, 1.20 |
| Built per use | 1.03 | 2.32, 1.07 | 2.70, 1.45 | 3.25, 1.85 | 11.0, 6.4 |
| Connections per client | 3.72 | 4.08, 3.71 | 3.76, 3.66 | 3.72, 3.31 | 4.02, 3.20 |
| Relays ever degraded before a fault | 0 | 20, 1 | 17, 8 | 20, 1 | 20, 0 |
| Cells forwarded, millions | 4.0 | 5.4, 4.4 | 5.1, 4.4 | 5.4, 4.6 | |

Real processes, variant `short`, on six CPUs of a machine with other work. These are single runs, and the generator's lateness
shows how much the CPUs added to the stalls.

| Build | Clients | Generator p99, s | Interruptions | Relays ever degraded | Stretch p90 in the ramp, then | Built per use | Descriptors per client |
|---|---|---|---|---|---|---|---|
| Before | 2,000 | 3.5 | 52 | 20 | 21.8, 3.26 | 1.64 | 5.37 |
| Margin and relative health | 2,000 | 2.9 | 0 | 1 | 17.9, 1.20 | 1.14 | 5.07 |
| Most of the rest, on starved CPUs | 2,000 | 10.8 | 2,458 | 1 | 17.9, 1.01 | 1.10 | 4.42 |
| The first dial is canceled; three entry relays | 1,000 | 0.4 | 0 | 1 | 1.20, 1.01 | 1.07 | 4.60 |
| A bulk connection only after 256 KiB (not in the product: one noisy run) | 1,000 | 6.2 | 53 | 1 | 2.10, 1.00 | 1.10 | 4.24 |

None of those lost a stream or had a violation. The last had the [`Break` at parking](breaks.md).
The descriptors include about 0.1 per client of the process's own, and still miss 4. The only run of `long` met a machine with a
load of over 200, and its generator was 84 s late: 22 streams timed out while closing, and 31 breaks were reported at one end only.
[Both were traced later](breaks.md).

## The restart storm

`restart-storm.toml`, variant `full`, on the same CPUs. The dial storm has been larger than at de75b2e since the
[health table](health-table.md), which dropped the 3 s between dials after closed links. The margin does not change that.

| Two runs each, alternating | Circuits | Most pending TLS handshakes | Relay CPU, s | Interruption p99, s |
|---|---|---|---|---|
| de75b2e | 36,166, 36,522 | 1,121, 1,207 | 7.5, 8.5 | 4.3, 5.1 |
| With the health table | 36,044, 36,147 | 2,869, 2,773 | 9.5, 9.6 | 6.4, 7.9 |
| With the margin | 35,931, 35,844 | 2,082, 4,680 | 9.3, 10.1 | 5.5, 8.5 |

**Failed: counting the closure of a client's last link as 700 ms of congestion,** so that dials race after 1 s. In three runs on a
machine with a load of over 100, it had 3,003 to 3,636 pending handshakes, against 1,456 to 1,668 at de75b2e. With three relays, a
client still dials all of them before the first has answered.

**Chosen: after its last link has closed, a client races no dial to its home region for 3 s.** Each refusal extends that. Dials to other
regions race as before, so a proxy's restart beside a hung region costs nothing. Eight CPUs of a quiet machine, three alternating runs:

| | Most pending TLS handshakes | Relay CPU, s | Interruption p99, s |
|---|---|---|---|
| de75b2e | 1,614 to 1,808 | 6.3 to 6.7 | 2.8 to 3.0 |
| No race at home | 2,165 to 2,237 | 6.5 to 7.0 | 2.9 to 3.7 |
| Failed: idle clients also wait up to 0.9 s before the first dial | 1,466 to 3,055 | 6.7 to 7.3 | 3.2 to 3.5 |
| de75b2e, in a second series | 1,612 to 1,853 | 5.9 to 6.6 | 2.8 to 3.3 |
| No race at home, and the second link's dial is spread | 1,476 to 2,418 | 6.8 to 7.7 | 3.1 to 3.8 |

The last row also has other changes to links and relays. Its median peak is de75b2e's, but relays spend 16% more CPU time and
streams resume 0.5 s later. That was not traced.

With [the damping of long queues](shared-queue.md), a third of that size on four CPUs of a busy machine, two alternating runs each. The clients' one CPU is the limit there.
de75b2e's runner does not sample pending handshakes, so the 30% was not measured again.

| | Most pending TLS handshakes | Relay CPU, s | Interruption p99, s |
|---|---|---|---|
| de75b2e | | 3.8, 4.3 | 7.9, 6.9 |
| a4364f9b | 626, 539 | 4.3, 4.2 | 9.2, 8.7 |
| With that damping | 433, 544 | 4.2, 4.4 | 8.8, 8.5 |

## Other faults that stalls showed

- **A planned move onto a slow circuit.** A relay with an outdated status asked a session to leave, and the only alternative
  crossed the relay that it had just left for 600 ms of delay. The move compared expected delays alone. It now needs a subflow
  that is not measured as far slower, and a path that was left in the last seconds counts double against the next. 11 of 40 seeds
  returned to the slow relay before, and none after.
- **A client without free descriptors** kept its silent or isolated links, and so could dial no other. It now closes one.
- **A timeout inside a stall of under 400 ms** declared a link silent with the pong in its socket. It now waits for one more read.

## Not reached

- A stall of over about 2.3 s is a failure, which must be reported within 5 s, and its circuits are built again. So `long` stays
  above 1.5 circuits per use.
- Among stalls, a relay with 300 ms more is left after about 7.5 s, and 5% loss is below the jitter unless transfers show it.
- If only one region's hosts stall, its relays are degraded and paths detour, as before: a p90 of 3.26 and 1.5 circuits per use.
- When stalls begin, a relay can be degraded for a few seconds, until the others have published their jitter.
- **A smaller client.** It has about 7,200 lines with its unit tests, and de75b2e had 5,343. Without them, 6,600 against 5,263. Giving the network its own type took
  `impl Client` from 21 files to 12 and added about 250 lines. No rule was deleted for it.
- **Less code.** Moves, reviews and retries are now parts with their own state and unit tests, but their rules answer lossy links and
  degraded relays, which the margin does not replace. Only a second lateness meter, a wait for statuses and some repeated limits went.
