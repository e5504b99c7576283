# clients-24: a flow from the service's own port never keeps it

Status: fixed

Found by a model tester.

**How it showed.** SIP from port 5060 to port 5060 arrived from an ephemeral port.

**Cause.** The connector avoided the peer's port for every peer, although only a socket to its own host can connect to itself.

**Fix.** It avoids that port only for an address that it could bind.

**Test.** `flow_to_another_host_keeps_the_services_own_port_and_follows_a_new_source_address` in `networks::tun::flows`.
