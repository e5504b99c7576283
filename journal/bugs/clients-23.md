# clients-23: a UDP flow is dead after the connector's host gets a new address

Status: fixed

Found by a model tester.

**How it showed.** 0 of 40 datagrams arrived, without an error, and each kept the flow from idling out.

**Cause.** The connected socket kept its source address, and its failed sends were ignored.

**Fix.** A failed send ends the flow if the host no longer has that address. The next datagram starts a new one.

**Test.** `flow_to_another_host_keeps_the_services_own_port_and_follows_a_new_source_address` in `networks::tun::flows`.
