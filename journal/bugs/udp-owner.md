# udp-owner: a datagram from the port of a trusted socket passes the user check

Status: open

Found by a model reading the code.

**How it shows.** Another local user who shares a port with a socket of the technician or of root, by `SO_REUSEADDR`, or a container
whose packets the computer masquerades with such a port, can send datagrams to the UDP ports of the technician's services.

**Cause.** A packet on the device does not name its socket. The client asks the kernel which socket would receive the reply, which
need not be the sender. TCP is not affected, because a connection's four addresses belong to one socket.

**Considered.** A routing rule by `uidrange` is bypassed by `SO_BINDTODEVICE`. An nftables rule on `meta skuid` would close it, and would
also let a program close its socket right after sending. The helper would then need nftables, and rules that end with it.

**Test.** `networks::tun::connections::another_user_cannot_send_from_a_shared_udp_port`, which is ignored and fails.
