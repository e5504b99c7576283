# clients-20: connects to one silent port delayed all ports of a host

Status: fixed

**Found by** a model tester, on real processes. One user tried a filtered port 25 times a second, and another's opens of port 22 took up to 23 s.

**Cause.** `max_pending_connects` had one queue for each service, although it protects an accept queue, and each port has its own.

**Fix.** There is one queue for each TCP port that is dialed, one for flows, and one for DNS records.

**Test.** `connects_to_a_silent_port_delay_no_other_port_of_the_host`.
