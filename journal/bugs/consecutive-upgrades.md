# consecutive-upgrades: upgrades in quick succession reset streams with a lease of 5 s

Status: fixed

**Found by** a model tester, with a client at an RTT of 270 ms. In the simulator, 254 of 400 runs lost a stream as `lease_expired`, with 0.15 to 1.2 s between handovers and RTTs of 100 to 500 ms.

**Cause.** A handover starts an outage that only a reply ends. The next handover keeps that outage's age, and transfers no circuit of a session in an outage, nor one whose first cell is still on its way.
So each one undid the recovery from the last, while the lease ran on.

**Fix.** An upgrade waits until no session with streams is still in the failover of the previous one. A session that does not return is parked after 4.5 s, which bounds the wait. 0 of 120 runs lose a stream. On real processes at 270 ms, 40 s of upgrades lost 36 of 36 streams before, and none after.

| Not built | Reason |
|---|---|
| Restart the lease at each handover | Upgrades would extend the lease of a dead client, and data would still not flow |
| Transfer the circuits of a session in an outage | A session that has lost a cell still needs a build and a round trip between two handovers |

**Cost.** A second upgrade can start up to 4.5 s later. The process that waits is the old one, so it needs this release.

**Test.** `faults::upgrade::a_second_upgrade_waits_for_the_failover_of_the_first`, and `failure::upgrade::consecutive_upgrades_lose_no_stream_with_the_shortest_lease_on_a_long_path` in the simulator.
