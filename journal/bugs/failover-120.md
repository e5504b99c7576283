# failover-120: a fault test fails a relay that the client has just left

Status: fixed

**Found by.** CI.

**Symptom.** `busy_streams_resume_after_an_outbound_cut::at_last` timed out "waiting until client-0 logs the outcome of 5 interruptions".

**Cause.** The test, not the product. [failover-131](failover-131.md) is a second cause of the same message. On contended CPUs relays announce 40 ms of extra delay, and clients move to shorter paths, which is promised and is no break. In all 14 reproductions, `circuit_activated` with the reason `Planned` left the relay after the test's `weir status`: 8 times up to 0.4 s before the injection began, and 6 times up to 1 s after that, before the client suspected the path. In another run, the bystander moved onto the relay 0.2 s after the injection began.

**Fix.** Clients log at `debug`. After the fault, a test waits for the interruption or for a logged move off the relay that the fault cannot have caused. Only such a move, or the bystander's onto the relay, starts the test again on a new network, for at most five attempts. One attempt must pass every assertion, with the same limits and workload. `scripts/check-promises` applies the same rule to its record. A failed test prints the end of each node's log.

**Test.** The 15 `relay_failure::busy_streams` tests, 12 times each, 25 at once on 5 CPUs:

| | Missing report | Bystander interrupted | No standby ([failover-121](failover-121.md)) |
|---|---|---|---|
| Before | 14 of 180 | 1 | 4 |
| After | 0 of 180 | 0 | 1 |

Of the latter runs, 15 took two attempts and 2 took three.

**Cost.** A few seconds for each repeated attempt.
