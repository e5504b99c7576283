# udp-owner: a datagram from the port of a trusted socket passes the user check

Status: narrowed and still open for forwards and SOCKS5, fixed for the TUN device

Found by a model reading the code.

**How it shows.** Another local user who sends from a port that a socket of the technician or of root also has can send datagrams to the
UDP ports of the technician's services. The replies go to the trusted socket.

**Cause.** A datagram does not name its socket. The client asks the kernel which socket would receive the reply, which need not be the
sender. TCP is not affected, because a connection's four addresses belong to one socket.

**Fix.** On the device, [an eBPF filter](../tun-device.md#who-has-sent-a-datagram) marks the datagrams of other users. A forward and SOCKS5
list the sockets with the source port, at a flow's start and then at most every 10 ms, and refuse it if one is another user's.

**Listeners.** A socket at 127.0.0.2 may have the port of one at 127.0.0.1, and can choose that source by `IP_PKTINFO`. So the attack needed
no program of the technician: the forward's own port vouched for the datagram. The client's own ports are now refused. Any mDNS or SSDP listener
still vouches: refusing those also [refused ordinary programs](fixed-udp-port.md).

**What remains,** by the trusted socket:

| Socket | Another user can send from its port |
|---|---|
| At the wildcard address without `SO_REUSEADDR`, as after a plain `sendto`, or at a privileged port | Not while it is open |
| Connected to the forward, bound to one address, or with `SO_REUSEADDR` | Yes, if that user's socket closes before the list is read, or within the 10 ms |

**Why an unprivileged process cannot close it.** The loopback device detaches a packet from its socket, and the kernel counts no datagrams that a
UDP socket has sent. After the other user's socket has closed, the first datagram and the socket tables are the same as if the trusted socket
had sent it. Refusing the second row would refuse `dig`, `iperf3` and most other programs. Only a hook on the sender's side can tell them apart,
and that needs `CAP_BPF` or `CAP_NET_ADMIN`.

**An attempt to tell them apart,** on Linux 7.3. A connected socket of root sent one datagram. Another user then sent the same from its port, by a socket at 127.0.0.2 with `IP_PKTINFO`.

| Evidence | Result |
|---|---|
| The datagram's control messages: packet information, TOS, TTL, options, original destination, mark, priority | Equal |
| `SO_PASSCRED`, `SO_PASSPIDFD` | Not supported for UDP |
| The port's sockets in `sock_diag`, with memory and drops, and in `/proc/net/udp` | Equal |
| The notices of destroyed sockets | One if the sender closes. None if it takes the port by `IP_LOCAL_PORT_RANGE` and gives it up by `connect(AF_UNSPEC)` |

**Other options,** which a model rejected by reasoning and did not build:

| Option | Why not |
|---|---|
| A secret port or loopback address for each SOCKS5 association | `/proc/net/udp` shows every user where a socket is bound or connected |
| Binding a flow to the first sender's IP id or flow hash, by a classic filter | It says nothing about the first datagram, which is the whole request of DNS or syslog |
| A filter on `lo`, which the TUN helper attaches | Sound, but it helps only where the device is installed, which already has no gap |
| `allow_other_users` as the only switch | It would open TCP too, whose check is sound |

**A setting was tried, and undone.** In 9119623e, forwards and SOCKS5 carried no UDP without `allow_unverified_udp`. A client whose file had a
UDP forward, as the released manual describes, then did not start at all, and whoever set the option had the same leak.

**Tests.** In `networks::tun::flows`, `another_user_cannot_send_from_a_shared_udp_port` and `another_user_cannot_send_from_the_port_of_a_listener` cover
the fixed parts, and `forward_accepts_the_users_own_sockets` the programs that must keep working. `known_issues::forward_refuses_the_datagram_of_another_users_closed_socket`
sends from the port of a connected socket, `known_issues::forward_refuses_the_datagram_of_another_user_from_a_shared_port` from that of one with `SO_REUSEADDR`, and both are expected to fail.
