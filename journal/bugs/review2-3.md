# review2-3: a flow that only sends changes hosts with a rotating DNS answer

Status: fixed

**Found by** a model tester, in the first fix of [clients-13](clients-13.md). The site's DNS answered with one of two working addresses in turn, and one socket's 3,000 datagrams went 1,593 to one host and 1,407 to the other.

**Cause.** After 5 s without a reply, one answer that lacked the flow's address counted as a move. Neither silence nor one answer shows that a host has gone.

**Fix.** One answer ends a flow only together with an ICMP error, or if the `target` is an address and so has no other answers. Otherwise every answer for 5 minutes must lack the address.

| Option | Verdict |
|---|---|
| Never end a flow for silence | A sender to a host that has vanished behind a firewall would lose its datagrams without end, which is worse than a change of hosts |
| End only a flow that has had replies | An upload after a handshake, or with a keepalive every 10 s, would still change hosts |
| Wait 60 s | A caching resolver repeats one answer for its TTL, which is often that long |

**Cost.** A flow follows a change of DNS after 5 minutes instead of 5 s if the old host sends no ICMP error. A rotation that omits a working address for 5 minutes still moves a flow without replies, since it cannot be told from a move.

**Tests.** `networks::tun::flows::flow_that_only_sends_leaves_an_unlisted_address_only_after_an_error`, and `flow_without_errors_leaves_only_an_address_that_stays_unlisted` of weir-endpoint.
