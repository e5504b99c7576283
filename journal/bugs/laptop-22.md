# laptop-22: a chosen source port waits or is refused

Status: fixed

Found by a model tester.

**How it showed.** Reconnecting from the port of a closed connection that the service kept open took 19.5 s. A privileged port was refused while a program listened on that port plus 1,024.

**Cause.** The earlier connection's mirror held the addresses until its next keepalive probe. A privileged port had only one mirror port.

**Fix.** A SYN that finds its mirror in use makes that socket probe at once, and the connecting application resets it. Passing the SYN to the mirror, as plain TCP would, was tried first, and still took 19.5 s behind a stateful firewall. A privileged port now has 63 mirror ports, and the splicer remembers one that is not the first.

**Cost.** The reconnect waits for one repeated SYN, 0.5 s in the tester's script.

**Test.** `source_port_of_a_connection_that_its_service_keeps_open_is_reused_before_the_next_probe` and `privileged_source_port_works_beside_listeners_on_its_mirror_ports` in `networks::tun::connections`.
