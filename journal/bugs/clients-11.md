# clients-11: UDP to a dual-stack name fails if its server listens on IPv4 only

Status: fixed

**Found by** a model tester. Ten of ten flows got `ECONNREFUSED`, and the same command worked at the site. The device shows only an A record, so the program could not choose a family.

**Cause.** A flow took the first address that had a route, and no error changed that for it or for the next flow.

**Fix.** UDP takes the address of the name's last TCP stream, or else IPv4. The first version always took IPv4, and a model tester pointed out that RTSP sends its media to the addresses of its TCP connection, which may be IPv6. If an address refuses a flow from its start and the name has another, the flow ends, and new flows take the other: for a minute if it replies, and otherwise for a trial ([review2-2](review2-2.md)). [clients-13](clients-13.md) uses the same review.

| Option | Verdict |
|---|---|
| Send the first datagram to all addresses | It could arrive twice |
| Change the address within a flow | An ICMP error does not say which datagrams to repeat, and the log and the policy know one address for each stream |
| Leave an address after any error | A server's restart would move its flows to an address that may drop them silently |

**Cost.** A server that listens only on its name's second address refuses one new flow each minute. If the first address drops datagrams without an error, it cannot be told from a server that never replies, so it keeps its flows, as with plain UDP.

**Tests.** `networks::tun::flows::flow_reaches_the_one_address_of_a_name_on_which_its_server_listens` and `flow_takes_the_address_of_the_last_stream_to_its_name`, and `targets::flow_addresses::tests` of weir-endpoint.
