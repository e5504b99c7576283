# clients-13: a UDP flow never follows its service to a new host

Status: fixed

**Found by** a model tester. After a change of the site's DNS or of a `target`, a program with one socket resolved its name before each datagram. None of 40 reached the new host. With plain UDP all did.

**Cause.** The name keeps its synthetic address, so the program stayed on one flow, and the connector resolved the name only when a flow opened.

**Fix.** After an ICMP error, or 5 s of unanswered datagrams, the connector resolves the flow's destination again. If its address is no longer among the results, it ends the flow, and the client opens another for the next datagram. Without an error, a DNS answer must lack the address for 5 minutes ([review2-3](review2-3.md)). A flow that gets replies stays, as a TCP stream does, so a session such as mosh's survives a rotating DNS answer.

**Cost.** What was sent until then goes to the old host: the datagram that causes the error, or, if the old host is silent, those of 5 s after a change to a `target` that is an address, and of 5 minutes otherwise. The tester's case now delivers 39 of 40. A flow that only sends costs one lookup in 5 s.

**Tests.** `networks::tun::flows::only_a_flow_without_replies_follows_its_service_to_another_host`, and `flow::address_review::tests` of weir-endpoint.
