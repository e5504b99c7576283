# Simulator

**Decision.** The production state machines run with real cryptography on a virtual clock, and every step is checked
against safety or, while one fault happens at a time, availability. It found most of the bugs below. Each claim
needs seeds that no fix has seen: with 100,000 passing, the next 400,000 failed nine. The pipes without loss that the
first table describes have since become a TCP model with loss.

## Problem

The protocol core compiled and had never run. Its hardest paths (a break during an open, a relay that can send but not
hear, lost credit) are races that tests on real processes reach rarely and cannot replay.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Real handshakes, layers and signatures | A fake cipher behind a trait | The integrity tests need the real layers. X25519 and Ed25519 are about a quarter of the profile, which does not pay for a second code path |
| Reliable pipes with a send buffer and a retransmission timer | A packet-level TCP | The state machines see only records. The price is no random loss and no CUBIC |
| Two expectations, safety and availability | One set of checks | No deadline holds under overlapping faults, and without deadlines a system that resets everything passes |
| A stream's loss must be explained by a recorded fault | Count losses | A count hides the one stream in 10,000 that had a path |

Wrong guesses in the simulator itself:

- It first required both ends of an idle link to agree on link credit, which failed 12% of seeds. A lost grant may stay
  unrepaired until the sender needs it. The counters of cells sent and received are the right invariant.
- It first called a stream stuck after 120 s in all. With an 8 KiB circuit limit a 700 ms link moves one cell per round
  trip, which is slow and not stuck. It now times the lack of progress.
- It first disturbed credit frames in seeds that expect availability. TCP cannot lose a frame, and each loss costs a
  second or two, so that is a second fault. Credit faults now occur in half of the safety seeds.
- A driver must poll the interactive connection after the bulk one, or the pacer's ping never leaves and its timer
  spins. `Node` now says so.

## Bugs fixed

"Reading" marks a bug found in the code and not by a run.

| Area | Bug | Found by |
|---|---|---|
| Streams | An abandoned session restarted a stream that the service had already accepted | Seed |
| Streams | An aborted stream underflowed its acknowledgement count, a panic with overflow checks | Seed |
| Streams | A repeated `Open` took an open stream back to `Opening` | Reading |
| Streams | An `End` could confirm one byte that was never sent | Property test |
| Streams | A slow accept at the service, or a slow link, left a stream interrupted past its deadline | Seed |
| Streams | A client that gave up while its `Activate` was in flight left the connector waiting 5 s more | Seed |
| Memory | One stream with unlimited credit and no `Ack` retained 7.7 MB of an 8 MiB budget | Reading, then a test |
| Memory | Ended streams without an `EndAck` counted against no limit | Reading, then a test |
| Credit | After a lost `LinkCredit`, `Reclaim` never got the credit back | Seed |
| Credit | After a lost `Returned`, a link could stay on its floors | Reading |
| Link | A dialer moved bulk cells to a connection that a draining relay then refused | Reading |
| Link | A ping that waited for a full socket ran the timer every microsecond | Seed |
| Link | A link that the peer closed as silent was dated 2.2 s late, so the reset came after 5 s | Seed |
| Relay | A neighbor stayed marked down after its return, because nothing dialed it again | Seed |
| Relay | An entry that could not hear reported its client as silent, so both ends waited for roaming | Seed |
| Connector | It attached to a relay and detached five times a second, without end | Seed |
| Client | It dialed and closed a penalized entry once per handshake | Seed |
| Client | One failed build over a satellite link refused streams as `site_offline` | Seed |
| Client | With all entries penalized, it kept building from one where no path started | Seed |
| Client | It rebuilt through its own silent entry, or waited 3 s for a build through the failed relay | Seed |
| Client | It believed the blame from a relay that could not hear | Seed |
| Client | It reset streams that the connector held, when only its uplink was cut or a slow link's outage was short | Seed |
| Client | It destroyed an overlapping standby before the next was ready | Seed |
| Client | The active path could take the last relay that a disjoint standby needed | Scenario test |
| Client | A relay's clock value could overflow in `create_snapshot` | Reading |

Two fixes were wrong at first. Halving the blame from any penalized reporter made the client choose the failed relay
when two relays accused each other. Keeping the old standby removed the backoff that had limited redials.

## Result

Seeds 0 to 99,999 ran at commit d46e46a, with overflow checks. **11 fail.** The others ran 2.1 billion steps,
291,439 faults and 595,166 streams, with 40,306 resumptions. No seed showed a wrong byte, a false EOF, a
dishonest offset, a second connection to a service, a leak, an exceeded limit, a stuck stream or a panic.

| Seeds | Failure | Situation |
|---|---|---|
| 15884, 74164, 80858 | Neither resumed nor reset 5 s after the failure | 128 kbit/s and a relay that cannot hear. In 80858, queued data keeps arriving, so the client dates the failure 1 s late |
| 34228 | Stream lost | 128 kbit/s. The answer to `Activate` comes after the deadline |
| 54542, 56010 | Stream lost | Four relays, one of which cannot hear. The rebuild waits for it |
| 19610, 59200 | Interrupted for more than 5 s | 128 kbit/s. One end takes a paused entry for the client's own outage |
| 33677, 42675 | A new stream is refused as `site_offline` | A slow link. The 2 s limit expires as the second entry connects |
| 8937 | More than 25 dials to one relay in 10 s | The client closes and redials entries after overlapping faults. The cause is not known |

[failure-detection.md](failure-detection.md) has the fixes for the first three rows. The redial loop came from a client
with eight entries, most of them silent, that closed each new link as surplus. `failure::timing` repeats these cases, but
only its narrowband, redial, killed-client and congestion tests were seen to fail on the old code.

A second run of the same seeds, at f175fac, failed 10. Nine were one new panic, on a circuit that an earlier iteration of
a loop had removed, and are fixed. In seed 38178, at 128 kbit/s, the client took a paused entry for congestion
and waited past 5 s for the answer to its `Activate`. The connector now
[tells it](failure-detection.md#the-connector-tells-the-client). All 100,000 seeds pass at 3e94deb: 2.05 billion steps,
291,468 faults and 595,251 streams.

## Seeds that nobody had run

**Wrong guess: 100,000 passing seeds meant that the rare faults were found.** The same 100,000 had been run after every fix, so the
code was fitted to them. A change that only shifted the client's random draws (`3745110`) failed two, and seeds 100,000 to 499,999 then
failed nine. Each fix has a scenario test that fails without it.

| Seeds | Cause | Fix |
|---|---|---|
| 70397 | Relays that dial each other at once have two links. After one link and a redial had failed, the other took over, but the neighbor stayed marked as down. Having a link, it was never dialed again | `3fbf5ed` |
| 41949 | The client chose a replica that was attached only to its entry, although the other had a path | `ea53829` |
| 187382, 229898, 238658, 440298, 473218 | The only entry crashed, which looks like roaming. With no other path, the client held streams that the connector had reset | `fab3373` |
| 116928, 446446 | 128 kbit/s. The answer to `Activate` was still queued at the deadline | None |
| 220454, 394330 | 128 kbit/s. The client dated a failure 1.5 s late, or waited 6.5 s for an answer after an unconfirmed one | None |

The last four pull in opposite directions: a later deadline saves the first pair and adds to the second. They are the only
failures of seeds 0 to 499,999 at `fab3373`.

## What the first runs missed

These figures are from the first pacer. `congestion-control.md` has its replacement.

Pacing leaves the bottleneck underused, so fairness misses 90% of the max-min share. Forty stalled circuits run beside
five backlogged ones on a 16 Mbit/s link. Shares among the four clients of that link are equal within 1%.

| Goodput / max-min share | RTT 5 ms | 40 ms | 120 ms | 300 ms | Own 1 Mbit/s link |
|---|---|---|---|---|---|
| Download, paced | 0.783 | 0.782 | 0.783 | 0.783 | 0.682 |
| Upload, paced | 0.771 | 0.776 | 0.778 | 0.780 | 0.761 |
| Download, unpaced | 0.953 | 0.953 | 0.953 | 0.954 | 0.904 |
| Upload, unpaced | 0.941 | 0.948 | 0.949 | 0.953 | 0.917 |

A link of 128 kbit/s and 600 ms, saturated both ways, resets no stream and delivers 49% of its rate. Both cases are
ignored tests: `cargo test -p weir-sim -- --ignored --nocapture`.

A flipped floor bit in a cell's header did not end the circuit, so cells no longer have a header (`cell-format.md`).

A relay whose budget hovers around half used sends `Reclaim` and grants the same credit again every second.
