# failover-30: a restart of all relays on starved CPUs loses streams

Status: fixed

Found by a model tester with `scenarios/restart-storm.toml --variant seventh`.

**Causes.** A client held its sessions for only 8 s, and a connector only while clients kept returning less than 1 s apart.

A model developer then found a livelock. When its slots were full, a listener closed each connection that had sent nothing for 50 ms. Its client dialed
again, which kept the slots full. With the scenario on four CPUs, a relay's samples showed 256 pending handshakes and no client for five minutes, and
6,020 of 6,449 streams were reset. Clients behind an HTTP proxy need no busy CPU for that, because their ClientHello follows the SYN by a round trip.

**Fix.** [The rule for resets](failover-1.md) removes both limits. An evicted connection that has sent nothing has no buffers, so it now gives up only
its slot, and stays open for 3 s. Eight for each slot may do so, up to 192. Later ones are closed, and do not displace them.

**What remained.** Before the listener's fix, two runs lost 30 and 2 streams, and the 30 were reset as `client_link_lost`. No later run has repeated that, so
its cause is not known. One of the reruns below reported 4 interruptions at one end only.

**Failed attempt.** Without the bound of 192, a flood held more descriptors than `flood_of_silent_or_garbage_connections_is_bounded` allows.

**Tests.** `a_storm_of_late_client_hellos_above_the_limit_completes` in weir-transport fails without the fix. `failover-30` of `tests/known-issues` gives the generator 120 s, and allows no lost stream.

**Reruns.** On the same four CPUs, the scenario lost no stream, with an interruption p99 of 7.1 s. The runs below had a bound of 256 or none:

| Case | Before | After |
|---|---|---|
| The scenario, twice | | No stream lost |
| 3,000 clients and 4% of a core for each relay, twice | | No open stream lost, but 676 and 810 opens failed |
| 100 clients behind a proxy, RTT 300 ms, 8 MiB relays | All resumed in 27 s, with 1,668 dials | 9 s, as without a proxy, and 488 dials |
| 60 such clients, RTT 600 ms, 4 MiB relays | 57 s | 33 s, and 15 s for 57 of them |

**Cost.** A flood of silent connections holds up to 192 more descriptors of a relay or controller, and never more than a sixteenth of its limit.

**With [leases](../leases.md).** `client_link_lost` no longer resets a stream. Four runs on four CPUs lost no stream, and the three of them whose other figures were kept had no failed open and no one-sided report. Of two runs by another model developer on five CPUs, one lost 18 streams while the machine's load was 150, and the other none, but 369 of its opens failed and 24 interruptions were reported at one end only. The reason of the 18 resets was not recorded.

**With the [margin](../stability.md#the-restart-storm).** One run of `seventh` and six of `full` lost no stream and no open. One of those, on a machine with a load of over 100, reported 2 interruptions at one end only. That run had an attempted fix for one such cause, which the journal entry describes.

**On one CPU.** [Two runs](../breaks.md#streams-that-timed-out-while-closing) with 6,000 clients recorded each reset's reason. Weir reset no open stream. With its default
timeout the generator gave up 2,942 while they closed, and with one of 300 s none. The 18 above were probably such. That entry also has the causes of the reports at one end only.
