# udp-owner: a datagram from the port of a trusted socket passes the user check

Status: open for forwards and SOCKS5, fixed for the TUN device

Found by a model reading the code.

**How it shows.** Another local user who sends from a port that a socket of the technician or of root also has can send datagrams to the
UDP ports of the technician's services. The replies go to the trusted socket.

**Cause.** A datagram does not name its socket. The client asks the kernel which socket would receive the reply, which need not be the
sender. TCP is not affected, because a connection's four addresses belong to one socket.

**Fix.** On the device, [an eBPF filter](../tun-device.md#who-has-sent-a-datagram) marks the datagrams of other users. A forward and SOCKS5
list the sockets with the source port, at a flow's start and then at most every 10 ms, and refuse it if one is another user's.

**What remains.** There, a sender passes if its socket has closed before that list is read, or within the 10 ms. An unprivileged process
can load no filter. Refusing every port that could be shared does not help either: a socket at 127.0.0.2 may have the port of one that is
connected from 127.0.0.1, and can choose that source by `IP_PKTINFO`.

**Other options,** which a model rejected by reasoning and did not build:

| Option | Why not |
|---|---|
| A secret port or loopback address for each SOCKS5 association | `/proc/net/udp` shows every user where a socket is bound or connected |
| The notices of destroyed sockets from `sock_diag` | They come at an unbounded time after the close, and a socket can give up its port without closing |
| Binding a flow to the first sender's IP id or flow hash, by a classic filter | It says nothing about the first datagram, which is the whole request of DNS or syslog |
| `allow_other_users` as the only switch | It would open TCP too, whose check is sound |

**A setting was tried, and undone.** In 9119623e, forwards and SOCKS5 carried no UDP without `allow_unverified_udp`. A client whose file had a
UDP forward, as the released manual describes, then did not start at all, and whoever set the option had the same leak.

**Test.** `networks::tun::flows::another_user_cannot_send_from_a_shared_udp_port` covers the fixed part. `known_issues::forward_refuses_the_datagram_of_another_users_closed_socket` beside it is expected to fail.
