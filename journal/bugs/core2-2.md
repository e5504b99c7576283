# core2-2: a site that returns with a new address waits out its dead dials

Status: fixed

Found by a model tester on real processes. A site was cut off for 3 to 6 s and returned with a new source address. Its connector attached 7 to 10 s later, and with a lease of 10 s all streams were lost.

**Cause.** Each relay had one pending dial from the old address, and got no other until that timed out after 10 s.

**Fix.** While no relay has a link and no dial has started for 2 s and four RTTs, the connector replaces its second oldest dial. The oldest keeps its whole timeout, for a slow network.

**Test.** `failure::leases::streams_survive_a_site_that_returns_with_a_new_address_within_a_lease_of_10_seconds` in the simulator.
