# history-6: an application's reset never reaches a service with a longer lease than the network's

Status: fixed

Found by a model tester on real processes. The network's lease was 5 s and the service's an hour. An application reset its connection during an outage of 30 s, and the service's connection stayed open.

**Cause.** A session that owed only an `End` was held for its own lease, and the far end held the stream for the service's.

**Fix.** A session keeps the longest lease of its ended streams, and owes their `End`s for that long. It also keeps them when an inferred row closes it.

**Test.** `failure::leases::an_applications_reset_in_an_outage_reaches_a_service_whose_lease_is_longer_than_the_networks` in the simulator.
