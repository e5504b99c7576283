# laptop-12: a local DNS server on all addresses answers the network's TCP queries

Status: fixed

Found by a model tester.

**How it showed.** A program that asked for 30 SRV records got dnsmasq's NXDOMAIN.

**Cause.** The helper could not bind TCP port 53, and still truncated the answer, so the resolver asked the server that had the port.

**Fix.** Without the port, such an answer is SERVFAIL, and the log names the cause.

**Cost.** The records stay unavailable on that computer unless the resolver offers enough room with EDNS.

**Test.** `large_answer_is_truncated_only_if_weir_has_the_tcp_port` in `networks::tun::resolvers`.
