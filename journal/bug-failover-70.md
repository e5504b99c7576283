# failover-70: a degraded relay among three resets streams

Status: partly fixed

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** In 19 of 6,000 random seeds, streams were reset with `RelayLinkLost` although all three relays ran.

**Causes and fixes.**

- After a silent link, a relay used its second, idle link to the same peer, which had failed too. Then it waited up to 1 s before it dialed.
  It now pings its other links, uses only one that it has heard since, and otherwise dials at once.
- The hold counted from the link's failure, which left a build about 2 s. If all three relays answer at the deadline, it now counts from the report.

**Failed attempts.** Holding for as long as three relays work saved 12 of 13 seeds, but interrupted two for over 5 s and failed a recorded seed ([failover-32](bug-failover-32.md)).
A client that extended the hold without an answer from each relay reset late after a cut.

**Still open.** 9 of those 6,000 seeds. With 30% loss for 8 s, 13 of 60 streams are lost at an RTT of 20 ms, against 24 without the second fix, and 43 at 700 ms.
A relay that is silent at the deadline looks like one that hangs, and a stream that cannot resume within 5 s must be reset. A fourth relay avoids it.

**Tests.** `failure::degraded::a_stream_among_three_relays_survives_the_silent_loss_of_one_relays_connections` lost 15 of 60 streams without either fix,
and 5 of 60 at 500 ms without the second. `seeds::known_issues::a_degraded_relay_among_three_resets_no_stream` shows the rest.

**Rerun.** On real processes, six cuts of all of a relay's connections lost no stream, either before or after the first fix.

**Cost.** A reset behind a degraded relay comes up to 2 s later. After a cut that ends just before the deadline, seed 83000610 waits 5.8 s for data and fails, with or without the second fix.
A silent link costs one ping on each of the worker's links to relays and connectors.
