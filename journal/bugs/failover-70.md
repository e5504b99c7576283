# failover-70: a degraded relay among three resets streams

Status: fixed

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** In 19 of 6,000 random seeds, streams were reset with `RelayLinkLost` although all three relays ran.

**Causes and fixes.**

- After a silent link, a relay used its second, idle link to the same peer, which had failed too. Then it waited up to 1 s before it dialed.
  It now pings its other links, uses only one that it has heard since, and otherwise dials at once.
- The hold counted from the link's failure, even if the relay had answered since. It now counts from the report, if three relays have answered since the link went silent.
  A relay that hangs or is cut off answers nothing, so those resets keep their 5 s. The client pings or dials the reported relays, and a finished dial counts as an answer.
- A client took the connector for dead if all its last relays had been reported, even those that had answered since. Among three relays, the connector did not announce that it had survived.
- The late teardown of a subflow that the session had already replaced started a second outage, dated up to 3.2 s back and reported to nobody (seed 8100512).
- A client held streams for 8 s when an entry answered a new dial, although other relays had lost it too and the connector had reset (530030900).
- A client that had reset its streams destroyed a working circuit after 8 s, just before their `End` arrived, and the service waited 4.5 s more (530029758).

**Failed attempts.** A client that extended the hold without an answer from each reported relay reset late after a cut.
Holding for as long as three relays answer, up to 20 s, left 26 seeds with a loss, but caused [failover-107](failover-107.md) and was undone:
a connector sees the same whether the client's builds are stalled or the client is dead.

**What remained.** Of about 5,700 seeds with three relays, 76 lose a stream, against 152 with only the first fix and a stricter form of the second. A stream is reset if no build succeeds within 4.5 s of the report,
or if the relay answers nothing before the deadline and so looks like one that hangs. A fourth relay avoids it.

**Tests.** `failure::degraded::a_stream_among_three_relays_survives_the_silent_loss_of_one_relays_connections` lost 45 of 60 streams at 700 ms before the client probed.
The three seeds above are in `seeds`, and failed without their fixes. `seeds::scenarios_that_once_lost_a_stream_among_three_relays_lose_none` and
`failure::roaming::transfers_among_three_relays_survive_12_seconds_without_large_packets` showed the rest.

**Changed check.** The far end's `StreamUnknown` or `Finished` after a loss of this class counts with that loss.

**Rerun.** On real processes, with large packets of one of three relays dropped for 12 s: 16 of 40 streams lost before, and 8 after, in five runs each that vary widely.

**Cost.** A reset behind a degraded relay comes up to 2 s later. A silent link costs one ping on each of the worker's links to relays and connectors.

**With [leases](../leases.md).** Only the relays' own report that fewer than three work resets a stream early, and a relay that answers a new dial ends that report. All ten seeds above and the 30 of the large-packet test lose no stream, and the rules for three relays are deleted. A relay that is so degraded that no other can link to it for 4 s counts as failed.

**A fault of the simulator.** After a change of timing, seed 530073606 reset its streams although a relay had only been limited to 64 kbit/s for 2 s. A merged packet
that was in flight blocked its port for 5.5 s, so it was silent to all. A port now drops such a packet if its queue has no room for it.
