# Stream resumption

**Decision.** Streams belong to their endpoints, and resume on any subflow of their session (`subflows.md`). A connector
names each session with a random token, and a client that gets another token resets its streams: a flag that said "new
session" let a paused client deliver its bytes twice after the connector had forgotten them. The rest of this file is about
the earlier design, with one standby and an `Activate`.

## Problem

Tor shows a clean EOF when a relay is killed, and nothing for minutes when one hangs. Weir promises a report at both
ends within 5 s, and should make a relay failure cost only a pause.

## Design

docs/protocol.md has the rules. A stream belongs to its endpoints: data carries offsets, and the sender keeps it until
the far end has it. A client keeps a standby circuit through three other relays, so resuming takes one `Activate` and
one round trip; an epoch fences off the old circuit. The standby's link also tells a failed relay from a failed access
network. Each teardown says how long the link was silent, so both ends count their deadline from the failure and not
from its detection.

## Measurements

Real processes ([docs/fault-tests.md](../docs/fault-tests.md)), release build without LTO, 10 Mbit/s and 20 ms access
link. Up to 12 tests ran at once on 6 vCPUs of a 32-vCPU machine with a load average above 50. Each cell has three
runs, in seconds from the fault to the last stream at either end, and is the worst of all positions and traffic kinds.
The resets marked * are from after the change to 4.5 s below; everything else is from before both changes.

| Fault | Both ends reported | Outcome |
|---|---|---|
| Kill | 0.04, 0.05, 0.04 | Resumed at 0.06, 0.09, 0.07 |
| Pause or black hole | 2.75, 2.73, 2.76 | Resumed at 2.79, 2.77, 2.81 |
| One-way cut | 3.24, 4.15, 4.02 | Resumed at 3.30, 4.18, 4.05 |
| Black hole, 700 ms first hop | 2.92, 2.83, 2.88 | Resumed at 3.64, 3.55, 3.61 |
| No other path | 2.75, 2.18, 2.72 | Applications reset at 4.60, 4.59, 4.58 * |
| No other path, 700 ms | 3.00, 2.88, 2.71 | Applications reset at 4.54, 4.52, 4.54 * |
| Connector killed | 0.01, 0.01, 0.01 | Reset at 4.52, 4.52, 4.52 *; never EOF |
| Client killed | 0.04, 0.02, 0.02 | The service is reset at 8.12, 8.09, 8.11; never EOF |
| 10 s access outage | 3.18, 3.15, 3.14 | Resumed at 11.79, 11.79, 10.23 |
| Address change | 3.17, 3.15, 3.20 | Resumed at 3.18, 3.19, 3.21 |
| NAT remap | 0.22, 0.20, 0.28 | Resumed at 0.23, 0.22, 0.29 |

| Case | Result in all three runs |
|---|---|
| 128 kbit/s, 600 ms, both ways for 3 minutes | No reset and no interruption |
| Relay on one CPU with 8 busy loops, 20 s | No reset; longest pause 115, 112, 248 ms |
| Rolling restart of 6 relays, with 1 and 3 workers | No interruption in 753, 1,105 and 1,201 streams |
| 2,000 streams aborted while stalled | Endpoints back at 0 reserved bytes; no cell queued |
| A client that avoids the failed relay | No error. Its added delay in a storm was not measured here |

## What failed

- **A deadline of 4.7 s.** One application was reset after 5.03 s on a busy machine. The client dates a failure by the
  last byte it received, which can arrive after the failure. The deadline is now 4.5 s. With 37 tests on 6 vCPUs, the
  worst reset since then took 4.93 s.
- **"Any byte counts" restarted the heartbeat interval.** An entry relay that could send but not hear reset the
  client's timer with its own ping: the 4.15 s above. A byte still counts, but a missing pong now brings the next ping
  forward. One run afterwards took 3.6 s, and two others at most 3.3 s.
- **`stream_interrupted` was logged twice** for a stream that was interrupted while opening.
- **Wrong guess: the first failures were the system's.** Most came from the lab, which held each connection's first
  packets for seconds while it scanned the test process's descriptors. Only connections to relays are now diverted.
- **Adding 700 ms to open connections** gave a reset in place of a resumption, probably because TCP's and Weir's RTT
  estimates were still those of loopback. The client now starts behind its link. A sudden rise in RTT just before a
  relay failure is therefore untested.
- **A bystander with a standby** was sometimes interrupted on a path through the failed relay, having moved after the
  test chose it. It now has no standby.
- One run reset after 5.71 s, because the shell's SIGHUP killed the paused relay a second after the fault. It is left
  out of the table.

## Later

The pauses that these runs showed, the rise in RTT and the 8.1 s after a client's death are taken up in
[failure-detection.md](failure-detection.md). Current figures are in `docs/performance/failure.md`.

## One end closes and the other resets

A model tester's history check once flagged a connector's `stream_closed` for a stream that the client had reset during the connector's pause. A model developer reproduced that outcome on real processes: the service sends its FIN, the connector is paused or its output cut for 8 s, and the application sends its last bytes and FIN. In all 21 such streams, both applications had every byte, and each `confirmed_offset` was true. The tester's own record is lost, and a run of its seed with only connector pauses raised no alarm.

This is no wrong answer. The stream had ended at the connector, and the client reports what it knows. A further confirmation would only move the doubt to the other end. `endpoints::resets::only_the_end_that_lacks_the_last_confirmation_reports_a_reset` shows the case.
