# clients-1: systemd-resolved keeps the access network's answers for the device's domains

Status: fixed

Found by a model tester.

**How it showed.** A name that had been looked up before it became a service's kept its public address or NXDOMAIN for the TTL. A name beside a service's kept the previous network's answer.

**Cause.** The device forwards the parent domains, systemd-resolved caches those replies for its link, and nothing about that link changes with the names or the network.

**Fix.** The helper flushes the caches when the names, the servers or the gateways change. A reply to a name that has become a service's meanwhile is replaced.

**Cost.** The flush also empties the other links' caches.

**Test.** `systemd_resolved_caches_no_forwarded_answer_beyond_a_new_service_or_a_move` in `networks::tun::resolvers`.
