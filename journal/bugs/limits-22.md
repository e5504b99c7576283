# limits-22: more circuits take a larger share of a site's uplink

Status: fixed

Found by a model tester of core. Beside a client with 12 circuits, others got 50 to 54% of a share of 10 Mbit/s.

**Cause.** Shares existed only within a link, and links divided the port equally. In the simulator, a connector's links also take each
other's queue for foreign TCP traffic on a slow port, and compete, which starves some.

**Fix.** A connector counts the links on which an account sends. A run costs the account a turn for each of them, and the link's weight
(limits-20.md) counts it as that fraction. Beside 40 circuits, on 14 seeds, the slowest client's payload rose from 23 to 33% of an equal
share of 50 Mbit/s to 49 to 73%, where 86% is possible. At 10 Mbit/s it went from 7 to 34% to 1 to 70%. With competition disabled that was
57 to 69%, but real TCP traffic would then starve Weir, so the second cause stays open. These figures are from before weights were limited
to lasting backlogs.

**Failed attempt.** Whole packets understate a link's bytes in flight, which adds half a packet's time to its target, whatever its weight.
Scaling that part for weights below 1 raised the mean of 10 seeds from 48 to 60% at 10 Mbit/s. Single seeds still had 11%, and 5% at
5 Mbit/s, so it was left out. With the port limit of failover-43.md as well, the expected-failure test passes.

**Tests.** `shares::a_client_on_all_of_a_connectors_links_does_not_get_a_share_for_each`, which fails without the fix.
`shares::known_issues::many_circuits_gain_nothing_on_a_slow_port` shows what remains.

**Reruns.** `core/site_link_shares.py`: 90% of a share, and 85% with `download_count=24`.

**Cost.** One lock a second for each account and link of a connector. Not measured.

## With one controller for the port

The connector divides its port by client in both directions, and the count of sending links is deleted ([shared-bottleneck.md](../shared-bottleneck.md)). `shares::many_circuits_gain_nothing_on_a_slow_port` is no longer an expected failure, and `shared_port::clients_get_equal_shares_of_a_sites_port_in_both_directions` is new.
