# fixed-udp-port: a forward refuses the technician's own socket with SO_REUSEADDR

Status: fixed

Found by a model tester, who compared ten programs with 0.3.0.

**How it showed.** From a fixed port, no datagram arrived from Java's `MulticastSocket`, socat with `reuseaddr`, ffmpeg with `reuse=1`, or a Python socket with `SO_REUSEADDR`. Java's `DatagramSocket`, `nc -p`, sipsak, ffmpeg's RTP output, and socat and Python without the option still worked.

**Cause.** To narrow [udp-owner](udp-owner.md), every unconnected socket with that option at a fixed port counted as a listener that sends nothing.

**Fix.** That rule is removed, with its probe, which bound the program's address. The client's own ports stay refused, which costs no program anything.

**Cost.** An mDNS or SSDP listener of the technician vouches for another user's datagram again, as in 0.3.0. So did every socket that is bound to one address, so a shared computer needed the TUN device either way. A list of discovery ports was rejected for that reason.

**Test.** `networks::tun::flows::forward_accepts_the_users_own_sockets`.
