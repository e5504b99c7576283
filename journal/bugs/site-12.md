# site-12, laptop-9: a UDP flow gets another host's datagrams

Status: fixed

**Found by** two model testers. A denied host kept sending to the connector's port that a new flow took as its source, and the program got that datagram as its service's reply, in 183 of 1,000 flows.

**Cause.** A connected socket keeps what arrived between its `bind` and its `connect`.

**Fix.** The flow compares each datagram's source with its peer. Emptying the queue after the `connect` would miss a datagram that the kernel had already matched to the socket.

**Test.** `flow::service_socket::tests::datagram_that_precedes_the_connect_is_delivered_only_from_the_peer` of weir-endpoint.
