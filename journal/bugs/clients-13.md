# clients-13: a UDP flow never follows its service to a new host

Status: fixed

**Found by** a model tester. After a change of the site's DNS or of a `target`, a program with one socket resolved its name before each datagram. None of 40 reached the new host. With plain UDP all did.

**Cause.** The name keeps its synthetic address, so the program stayed on one flow, and the connector resolved the name only when a flow opened.

**Fix.** After an ICMP error, or 5 s of unanswered datagrams, the connector resolves the flow's destination again. If its address is no longer among the results, it ends the flow, and the client opens another for the next datagram. A flow that gets replies stays, as a TCP stream does, so a session such as mosh's survives a rotating DNS answer.

**Cost.** What was sent until then goes to the old host: the datagram that causes the error, or about 5 s of them. The tester's case now delivers 39 of 40. A flow that only sends costs one lookup in 5 s, and moves if its name's answer no longer has its address.

**Tests.** `networks::tun::flows::only_a_flow_without_replies_follows_its_service_to_another_host`, and `flow::address_review::tests` of weir-endpoint.
