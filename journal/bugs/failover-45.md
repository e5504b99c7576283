# failover-45: clients that share one access link reset each other

Status: partly fixed

Found by a model tester of core: 20 clients download through 2 Mbit/s.

**Cause.** The links overload their shared queue, as in [failover-43](failover-43.md), whose test shows it. The resets were those of [failover-1](failover-1.md).

**Rerun.** `core/busy_site_link.py side=clients workers=1 clients=20`: no reset, but 106 interruptions, in one run. No fix for those was tried.
