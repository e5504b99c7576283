# laptop2-1: a route in an unused table sends a service's subnet to the access network

Status: fixed

Found by a model tester.

**How it showed.** With a per-application VPN's route for the subnet, a connection followed the default route in plaintext. The fix of reports-2 introduced it.

**Cause.** The routes of every table counted as other links' networks.

**Fix.** Only those count that a rule selects for every program before the main table, and only if they lead somewhere.

**Cost.** None.

**Test.** `only_a_route_that_programs_use_leaves_its_network_uncaptured` in `weir-tun`.
