# late-shortage: when many relays hang at once and leave two, the reset is late

Status: fixed

A regression of [leases](../leases.md), found by a model tester on real processes. de75b2e reset both ends after 4.2 to 4.5 s when all but two of 8 or 12 relays hung. Both ends still report the interruption in time.

**Cause.** A surviving relay reports a shortage only once every other relay's link or dial has failed. It kept a short heartbeat to all of them only while five or fewer worked. Above that, it had an idle link or none to most, and found them silent one after another.

The later end's reset in the simulator before the fix, on four seeds:

| Relays | Killed | Hung or cut off |
|---|---|---|
| 4, 5 | 4.3 to 4.4 s | 4.3 to 4.4 s |
| 6 | 4.3 to 4.4 s | 4.5 to 5.1 s |
| 7, 8 | 4.3 to 4.4 s | 5.0 to 5.7 s |
| 12 | 4.4 s | 5.8 to 8.1 s, and once not within 35 s |
| 30 | 6.5 to 25 s | 29 s, and three times not within 35 s |

Three more cases were late. The last is from the simulator:

| Case | de75b2e | With leases | Cause |
|---|---|---|---|
| One of three relays reaches neither other, and answers both ends | 6.4 s | The client after 19 s or more, and the connector at the lease's end | Relays that an endpoint hears and that disagree count as a partition |
| The connector is killed as two of its six relays hang, among 12 | 4.2 to 4.5 s | 4.4 to 25 s | Probably the hung relays' statuses, which still list it |
| The connector crashes just after the session's last relay, among six | Within 5 s | 31 s on one seed of eight | Probably the same. Ignoring every older status would reset streams whose connector another relay still has |

**Failed attempt.** Watching all relays while up to 12 work. It does nothing for larger networks, and five simulator tests failed, one of which failed before. In one, a download on a long path moved for a small extra delay.

**Fix.** Three changes, each for its own case:

| Change | Result in the simulator |
|---|---|
| A relay watches the four relays whose statuses it subscribes to. When fewer than two watched relays answer in time, it pings all its links, and if those are late too, it dials all other relays at once. This replaces the special case for five or fewer | Both ends within 5 s among 4 to 30 relays, killed, hung or cut off |
| Half a second after a connector has closed a link, if it has signed nothing since, every relay watches the relays that still list it | 4.3 to 4.5 s on 30 seeds among 12 to 24 relays, with two hung |
| In a network of exactly three relays, the reports need not agree | Both ends within 5 s on 12 seeds |

The first change at first dialed without pinging. Relays that started at different times then formed a full mesh, with 46 links each. The second change first ran when a client asked for the site. That left 7 of 30 seeds above 5 s, and one above 8 s: the first query came before the statuses, and the next too late for a dial to time out. Ignoring disagreement in larger networks was not built, since a partition between relays would then reset streams that a lease keeps.

**Tests.** `failure::leases`, `failure::degraded` and `failure::roaming` in the simulator assert 5 s for each case.
