# core-2: after a slow link and an outage, a client stays offline for up to 26 s

Status: fixed

Found by a model tester on real processes, as the open part of [stale-overload](stale-overload.md). The RTT rose by 1.1 s for a few seconds before an outage of 30 s or more. Clients then did not dial for up to 26 s, and 5 of 8 lost their streams within the lease.

**Cause.** Only a timely pong ended an [overload](../shared-queue.md), and the intervals between dials kept doubling meanwhile. [core-3](core-3.md) and [core-5](core-5.md) have the same cause.

**Fix.** A queue explains a link's silence for six of the last round trips, and at most 30 s. An overload ends when it explains that of no link. Dials wait only beside a link that still delivers and that the client may stay on, and builds only beside a circuit on such a link. The exception for refused dials is deleted.

**Cost.** A link that a true queue silences for longer gets the dials of an outage again. `scenarios/shared-queue.toml` at half its size and rates, two runs each on a busy machine:

| Build | Failed opens | Interruptions | Hops built | Keystroke p99 at the end |
|---|---|---|---|---|
| 9119623e, optimized | 9, 14 | 4,441, 6,412 | 5,669, 5,850 | 14, 22 s |
| Test build with the report's deadline, and this bound switched off | 20, 30 | 11,103, 12,370 | 5,303, 5,908 | 12, 21 s |
| The same with this bound | 39, 55 | 11,149, 12,428 | 5,395, 6,330 | 10, 20 s |

No build recovers in time at that size. At full size, 9119623e did in both runs, and the test build in one of two. In the other its load generator was 6 s late.

**Test.** `stability::a_queue_before_all_links_delays_no_recovery_from_their_failure` in the simulator.
