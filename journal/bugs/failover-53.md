# failover-53: a partition around the client keeps the service's connection for 68 s

Status: specified behavior, not fixed

Found by a model tester that checked [the rule for resets](failover-1.md), which caused it. The cause, fix, test and cost are those of [failover-52](failover-52.md).

**Rerun.** `reset_deadline.py`: both ends reset within 4.6 s, for a partition around the client and in three runs of one around the connector.

**A second cause.** With `relay.workers = 2`, a model tester once saw no reset at the service within 20 s. The connector's links to one relay's workers time out up to 0.5 s apart.
In between, the relay counted as having failed and returned. Two such relays meant that the fault was the site's own, and that verdict was final. The connector now decides at the deadline.

**Test.** `failure::roaming::the_far_end_is_reset_within_5_seconds_of_a_partition_that_leaves_an_endpoint_two_relays`. Before the fix it failed on 6 of 100 seeds with two workers, and on none with one.

**Lead.** In that test, the client inside the partition was not yet reset after 5 s on 1 of 200 seeds with keystrokes, and on 33 when idle. It first needs a report about every relay outside.

**With [leases](../leases.md).** The fix is deleted, since it lost the streams of sleeping clients. A partition holds the connection for the lease, and the test runs with a lease of 5 s.
