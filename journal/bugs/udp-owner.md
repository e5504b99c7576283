# udp-owner: a datagram from the port of a trusted socket passes the user check

Status: fixed by default, and a documented limit of `allow_unverified_udp`

Found by a model reading the code.

**How it shows.** Another local user who sends from a port that a socket of the technician or of root also has can send datagrams to the
UDP ports of the technician's services. The replies go to the trusted socket.

**Cause.** A datagram does not name its socket. The client asks the kernel which socket would receive the reply, which need not be the
sender. TCP is not affected, because a connection's four addresses belong to one socket.

**Fix.** On the device, [an eBPF filter](../tun-device.md#who-has-sent-a-datagram) marks the datagrams of other users. A forward, SOCKS5 and
a device without the filter carry no UDP unless the laptop's own file sets `allow_unverified_udp`. They then
list the sockets with the source port, at a flow's start and then at most every 10 ms, and refuse it if one is another user's.

**What remains.** With that setting, a sender passes if its socket has closed before that list is read, or within the 10 ms. An unprivileged process
can load no filter. Refusing every port that could be shared does not help either: a socket at 127.0.0.2 may have the port of one that is
connected from 127.0.0.1, and can choose that source by `IP_PKTINFO`.

**Other options,** which a model rejected by reasoning and did not build:

| Option | Why not |
|---|---|
| A secret port or loopback address for each SOCKS5 association | `/proc/net/udp` shows every user where a socket is bound or connected |
| The notices of destroyed sockets from `sock_diag` | They come at an unbounded time after the close, and a socket can give up its port without closing |
| Binding a flow to the first sender's IP id or flow hash, by a classic filter | It says nothing about the first datagram, which is the whole request of DNS or syslog |
| `allow_other_users` as the only switch | It would open TCP too, whose check is sound |

**Cost.** A UDP forward needs one more line of configuration. No release had UDP without it.

**Test.** `forwards_and_socks_carry_no_udp_by_default` and `another_user_cannot_send_from_a_shared_udp_port` in `networks::tun::flows`.
