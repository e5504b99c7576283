# failover-30: a restart of all relays on starved CPUs loses streams

Status: partly fixed

Found by a model tester with `scenarios/restart-storm.toml --variant seventh`.

**Causes.** A client held its sessions for only 8 s, and a connector only while clients kept returning less than 1 s apart.

A model developer then found a livelock. When its slots were full, a listener closed each connection that had sent nothing for 50 ms. Its client dialed
again, which kept the slots full. With the scenario on four CPUs, a relay's samples showed 256 pending handshakes and no client for five minutes, and
6,020 of 6,449 streams were reset. Clients behind an HTTP proxy need no busy CPU for that, because their ClientHello follows the SYN by a round trip.

**Fix.** [The rule for resets](bug-failover-1.md) removes both limits. An evicted connection that has sent nothing has no buffers, so it now gives up only
its slot, and stays open for 3 s. Eight for each slot may do so, up to 192. Later ones are closed, and do not displace them.

**Still open.** Before the listener's fix, two runs lost 30 and 2 streams, and the 30 were reset as `client_link_lost`. No later run has repeated that, so
its cause is not known. One of the reruns below reported 4 interruptions at one end only.

**Failed attempt.** Without the bound of 192, a flood held more descriptors than `flood_of_silent_or_garbage_connections_is_bounded` allows.

**Tests.** `a_storm_of_late_client_hellos_above_the_limit_completes` in weir-transport fails without the fix. `failover-30` of `tests/known-issues` may show the rest.

**Reruns.** On the same four CPUs, the scenario lost no stream in one run, with an interruption p99 of 9.4 s. Before the bound of 192, another had 6.6 s, and two runs with 3,000 clients and 4% of a core for
each relay lost no open stream, but 676 and 810 opens failed. 100 clients behind a proxy, at an RTT of 300 ms and with 8 MiB relays, all resumed within 9 s and
376 dials, against 27 s and 1,668 before. Without a proxy they took 9 s before.

**Cost.** A flood of silent connections holds up to 192 more descriptors of a relay or controller, and never more than a sixteenth of its limit.
