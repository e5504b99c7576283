# late-shortage: when many relays hang at once and leave two, the reset is late

Status: open

A regression of [leases](../leases.md), found by a model tester on real processes. de75b2e reset both ends after 4.2 to 4.5 s when all but two of 8 or 12 relays hung. Both ends still report the interruption in time.

**Cause.** A surviving relay reports a shortage only once every other relay's link or dial has failed. It keeps a short heartbeat to all of them only while five or fewer work. Above that, it has an idle link or none to most, and finds them silent one after another.

The later end's reset in the simulator, on four seeds:

| Relays | Killed | Hung or cut off |
|---|---|---|
| 4, 5 | 4.3 to 4.4 s | 4.3 to 4.4 s |
| 6 | 4.3 to 4.4 s | 4.5 to 5.1 s |
| 7, 8 | 4.3 to 4.4 s | 5.0 to 5.7 s |
| 12 | 4.4 s | 5.8 to 8.1 s, and once not within 35 s |
| 30 | 6.5 to 25 s | 29 s, and three times not within 35 s |

Three more cases are late since leases. The last is from the simulator, and no fix was tried for any:

| Case | de75b2e | Now | Cause |
|---|---|---|---|
| One of three relays reaches neither other, and answers both ends | 6.4 s | The client after 19 s or more, and the connector at the lease's end | Relays that an endpoint hears and that disagree count as a partition |
| The connector is killed as two of its six relays hang, among 12 | 4.2 to 4.5 s | 4.4 to 25 s | Probably the hung relays' statuses, which still list it |
| The connector crashes just after the session's last relay, among six | Within 5 s | 31 s on one seed of eight | Probably the same. Ignoring every older status would reset streams whose connector another relay still has |

**Failed attempt.** Watching all relays while up to 12 work. It does nothing for larger networks, and five simulator tests failed, one of which failed before. In one, a download on a long path moved for a small extra delay.

**To try.** A relay that loses all its active relay links at once could dial every other relay in parallel.

**Tests.** In the simulator's `failure::leases`, one test bounds 6 to 8 relays at 6 s, and 12 relays are an expected failure. `failure::degraded` has one for the isolated relay. `failure::roaming` has one for the crashed connector.
