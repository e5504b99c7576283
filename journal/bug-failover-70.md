# failover-70: a degraded relay among three resets streams

Status: partly fixed

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** In 19 of 6,000 random seeds, streams were reset with `RelayLinkLost` although all three relays ran.

**Causes and fixes.**

- After a silent link, a relay used its second, idle link to the same peer, which had failed too. Then it waited up to 1 s before it dialed.
  It now pings its other links, uses only one that it has heard since, and otherwise dials at once.
- The hold counted from the link's failure, even if the relay had answered since. Each end now counts it from the last time at which three relays answered, up to 20 s.
  A relay that hangs or is cut off answers nothing, so those resets keep their 5 s. The client pings or dials the reported relays, and a finished dial counts as an answer.
- A client took the connector for dead if all its last relays had been reported, even those that had answered since. Among three relays, the connector did not announce that it had survived.
- The late teardown of a subflow that the session had already replaced started a second outage, dated up to 3.2 s back and reported to nobody (seed 8100512).
- A client held streams for 8 s when an entry answered a new dial, although other relays had lost it too and the connector had reset (530030900).
- A client that had reset its streams destroyed a working circuit after 8 s, just before their `End` arrived, and the service waited 4.5 s more (530029758).

**Failed attempt.** A client that extended the hold without an answer from each reported relay reset late after a cut.

**Still open.** Of about 5,700 seeds with three relays, 26 lose a stream, against 152 with a hold of 4.5 s from the report. Most have an RTT of 600 ms or more.
With 30% loss for 8 s, 1 of 60 streams is lost at an RTT of 10 ms and 25 at 700 ms, against 9 and 43. A relay that answers nothing between the report and the deadline
looks like one that hangs, whose streams must be reset within 5 s. At 700 ms a dial alone takes longer than that period. A fourth relay avoids it.

**Tests.** In `failure::degraded`, `a_stream_among_three_relays_survives_the_silent_loss_of_one_relays_connections` lost 45 of 60 streams at 700 ms with the earlier hold,
and `transfers_among_three_relays_survive_12_seconds_without_large_packets` lost one in each of its 30 runs. The three seeds above are in `seeds`, and fail without their fixes.
`seeds::known_issues::a_degraded_relay_among_three_resets_no_stream` shows the rest.

**Changed checks.** The recorded seeds 3650, 110272 and 7206252 are now interrupted for more than 5 s, which is [failover-32](bug-failover-32.md), and must lose no stream.
The last two lost one before. The far end's `StreamUnknown` or `Finished` after a loss of this class counts with that loss.

**Rerun.** On real processes, with large packets of one of three relays dropped for 12 s: 16 of 40 streams lost before, and none after. A kill, a pause and three kinds of cut reset both ends within 4.5 s.

**Cost.** About 40 of those seeds are interrupted for more than 5 s instead. If a relay answers both ends and reaches no other relay, the client resets after up to 10 s
and the connector after 20 s, instead of 6.5 s. A silent link costs one ping on each of the worker's links to relays and connectors.
