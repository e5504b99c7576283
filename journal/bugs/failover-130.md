# failover-130: a client that reaches only one region loses streams if both entries hang

Status: fixed

Found by a model tester of the fix for [failover-109](failover-109.md).

**How it showed.** A firewall dropped the clients' packets to four of five regions, and two relays of the fifth hung. Streams were reset on real processes, and in 83 of 100 simulated runs in which those two were the client's entries.

**Cause.** A client cannot tell this from the failure of its region, and dials the other regions until the connector's deadline has passed.

**Failed attempts.** The additional dials of [failover-118](failover-118.md) left the count at 83.

**Test.** The simulator's `failure::roaming::a_client_that_reaches_only_one_region_survives_the_hang_of_its_entries` was an expected failure.

**With [leases](../leases.md).** The streams are held until a dial reaches a working relay, and the test passes.

**With the [order of dials](../health-table.md).** Leases alone left such a client offline for 14 s, or for over a minute if its region was not the nearest. Every third dial now goes to the region that last worked, and data resumes within 2.6 s. `recovery::a_confined_client_leaves_entries_that_hang` and `recovery::a_client_that_is_confined_to_a_far_region_leaves_entries_that_hang` fail without that.
