# review2-1: RTSP over UDP gets no video from a dual-stack name

Status: fixed

**Found by** a model tester, in the first fix of [clients-11](clients-11.md). The server sent its media to the address of its TCP peer, and 0 of 50 packets arrived.

**Cause.** TCP took the resolver's order, with IPv6 first, and UDP always took IPv4. No flow existed for the IPv6 address, and no ICMP error showed that.

**Fix.** A flow takes the address of the last TCP stream to its name, and IPv4 only if there was none.

**Test.** `networks::tun::flows::flow_takes_the_address_of_the_last_stream_to_its_name`.
