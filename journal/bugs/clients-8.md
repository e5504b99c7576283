# clients-8: after a stall of the client, a firewall drops the reply to a half-closed connection

Status: fixed

Found by a model tester.

**How it showed.** After the client had been stopped for 70 s, 7 of 9 half-closed connections got no reply, EOF or reset.

**Cause.** The fix of [laptop-4](laptop-4.md) needs a running client. Connection tracking picks a forgotten connection up only from an outbound packet, and the application's socket has none to send.

**Fix.** The client counts its stalls of over 10 to 20 s, and after each the helper sends one empty segment for each such socket. No unprivileged socket can have the same four addresses. Sending it periodically was rejected, since healthy connections would get it too.

**Cost.** The helper needs `CAP_NET_RAW`. It does not help with `nf_conntrack_tcp_loose = 0`.

**Test.** `half_closed_connection_gets_its_reply_after_the_firewall_has_forgotten_it_in_a_stall` in `networks::tun::connections`.
