# failover-53: a partition around the client keeps the service's connection for 68 s

Status: fixed

Found by a model tester that checked [the rule for resets](bug-failover-1.md), which caused it. The cause, fix, test and cost are those of [failover-52](bug-failover-52.md).

**Rerun.** `reset_deadline.py`: both ends reset within 4.6 s, for a partition around the client and in three runs of one around the connector.

With `relay.workers = 2`, a model tester once saw no reset at the service within 20 s. Three further runs of that case reset within 4.6 s.
