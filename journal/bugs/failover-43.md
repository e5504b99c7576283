# failover-43: transfers that fill a site's link reset streams

Status: partly fixed

Found by a model tester of core: 40 clients download through a site link of 2 Mbit/s, and the connector's 48 links go silent in turn.

**Cause.** Nothing limits the sum of the links' minimum rates, so the queue overflows. The connector then counted every relay that had lost one link as failed.

**Fix.** A relay with any admitted link works, and failures at several relays that are back count as the site's own. The overload and its interruptions remain,
and need a limit across links, which is not implemented. One lead is that links take each other's queue for other TCP traffic (link/rate/baseline.rs).

**Tests.** `a_stream_survives_the_loss_of_a_link_from_its_connector_to_every_relay` failed before the fix. `known_issues::many_links_that_share_one_slow_port_interrupt_no_stream` shows the rest.

**Rerun.** `core/busy_site_link.py`: 0 resets and 228 interruptions in one run, after 16 and 180 in one just before the fix.

**Cost.** None known.

**Failed attempt.** A limit on the sum of a connector's links, set by the delay of their pings, passed the expected-failure test and that of [limits-22](limits-22.md). No rule within one link was enough. On real processes the limit ends the interruptions, but it leaves the downloads a sixth of the port, and also slows sites that have no such fault. It was therefore left out. One run each, on a busy host:

| Site link | Without the limit | With it |
|---|---|---|
| 2 Mbit/s, 40 clients that type and download | 134 interruptions, downloads of 0.54 Mbit/s | None, 0.32 Mbit/s |
| 20 Mbit/s with 60 ms of jitter, 20 clients | 13.4 Mbit/s | 8.4 Mbit/s |
| 10 Mbit/s beside a CUBIC flow, 20 clients | 6.7 Mbit/s | 5.7 Mbit/s |

## With one controller for the port

The lead above was right: links competed with each other. [shared-bottleneck.md](../shared-bottleneck.md) has the fix, and `shared_port::downloads_that_fill_a_slow_site_interrupt_no_stream` tests it. On real processes, 30 clients on 2 Mbit/s still have 4 to 54 interruptions, after 94 to 110. The expected failure above remains too. Its 40 clients type five times a second, and that traffic, its copies and the heartbeats of 48 links are outside the port's controller. That case was not traced again.

## Without copies at small shares

Keystrokes, their copies and break reports took 60 to 110% of the port for 40 typists. [Copies now stop](../confirmed-competition.md) beside a slow transfer.
In the simulator, goodput from second 20 on rose from 23 to 51%, and interruptions there fell from 133 to none. About 180 remain in the first 20 s.
