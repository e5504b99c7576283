# failover-45: clients that share one access link reset each other

Status: partly fixed

Found by a model tester of core: 20 clients download through 2 Mbit/s.

**Cause.** The links overload their shared queue, as in [failover-43](failover-43.md), whose test shows it. The resets were those of [failover-1](failover-1.md).

**Rerun.** `core/busy_site_link.py side=clients workers=1 clients=20`: no reset, but 106 interruptions, in one run. No fix for those was tried.

## With one controller for the port

[shared-bottleneck.md](../shared-bottleneck.md) does not apply, since the clients share no endpoint. In the simulator, 20 clients that download through 2 Mbit/s have 130 to 180 interruptions in 40 s. `shared_port::known_issues::clients_behind_one_router_do_not_interrupt_each_other` shows it. Attempts within one link, as means of three seeds:

| Change, each with those above it | Interruptions of downloads | Of uploads |
|---|---|---|
| Never compete | 105 | 26 |
| A minimum rate of one packet a second | 96 | 14 |
| A correction spread over three packets' time | 89 | 8 |
| Drains that keep the links' pacers out of phase | 88 | 14 |
| Competition allowed again, but only after a drain has failed | 138 | 32 |

None was kept. The queue stayed full even without competition. The next lead is that links which start together measure their base delay in a full queue, and then take its losses for random ones.

## With a law for crowded links

[crowded-links.md](../crowded-links.md) has the causes and the fix. `shared_port::downloads_behind_one_router_use_most_of_its_rate` failed before it. The expected failure remains for the first flights, of uploads above all, and a second one covers a queue of 60 ms.

## With confirmed competition

[confirmed-competition.md](../confirmed-competition.md) bounds the competition among the clients, and ends the copies of their keystrokes. Test:
`shared_port::clients_behind_one_router_do_not_fill_a_long_queue`. The first flights and 40 clients remain open.
