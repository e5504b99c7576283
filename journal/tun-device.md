# The TUN device: splice kernel sockets instead of running a TCP stack

Programs without a proxy setting could not resolve a service, and a forward breaks TLS verification, Kerberos and SMB referrals.
TCP must end at the client, because packets through circuits would be TCP over TCP. The question was which TCP.
[performance/tun.md](../docs/performance/tun.md) has the figures of the result.

## Which TCP

The figures are of an earlier trial without Weir: one stream, an MTU of 65,535, CPU time of both ends.

| Option | Gbit/s | CPU s/GB | Why not, or why |
|---|---|---|---|
| smoltcp | 20 to 27 | 0.4 to 0.6 | The fastest, and the plan. It was read and not built into Weir: buffers are fixed when a socket is created, so 10,000 fast connections cost gigabytes or none is fast. Each packet searches all sockets. The pump's rules for confirmations, resets after a FIN and keepalive would need a second implementation |
| NAT to a listener | 12 to 17 | 0.9 to 1.1 | It hung behind a firewall that drops inbound connections, and the listener completes the handshake before the service has accepted |
| **Two outbound sockets, spliced** | As the NAT: the same two copies | | Chosen. Either is above what one client carries |

For each SYN the client connects a socket of its own to the same destination, from a second address of the device and the same
port. Each SYN is answered with a SYN-ACK made from the other one: the client's at once, the application's when the service has
accepted. After that, a segment's addresses alone say where it goes. That gives, each by itself:

- No change to the pump. The scenarios of `check-promises` passed through the device at their first run.
- No table of open connections, and so no timeouts for half-closed or orphaned ones.
- A helper that needs no state to pass on the resets of a client that was killed.

The price is a descriptor for each connection, as with SOCKS5, and a second copy of each byte.

**Wrong guess.** When the helper ends, the client must reset the connections before the device disappears. The first version sent
each socket a SYN, to learn its sequence numbers from the challenge ACK. Connection tracking marks that SYN invalid, so behind a
stateful firewall nothing was reset. The client now resets its own sockets, and their segments take the ordinary way.

**Wrong guess.** Only packets from the device's own address were accepted. WebRTC binds its sockets to the address of the default
route's link, so UDP is now accepted from any local address.

If both are killed, nobody passes on a reset, and the kernel keeps an idle socket whose address has gone. `weir tun restore` and the next
helper abort those with `ss --kill`, and systemd runs the first as soon as the helper ends.

## Ephemeral ports

Of 10,000 connections, 3,781 were refused in a benchmark that had just opened and closed many others. Alone, all 10,000 opened in four
runs of four. After 30 s of short connections, 4,407 were refused: the connector, on the same host, had no free local port.

The client bound each mirror's port. Linux gives a port that any socket has bound to no `connect`, whatever its destination, and a mirror
that closed first kept it through TIME-WAIT. So 28,232 connections in a minute stopped every outbound connection of the computer.

| Change | What it covers |
|---|---|
| `connect` chooses the port, from a range of one (`IP_LOCAL_PORT_RANGE`) | Open connections, and an application's own TIME-WAIT. An older kernel than 6.3, and a port that the application has bound, still need `bind` |
| After the application's FIN, a reset ends the mirror's TIME-WAIT | A service that closes first. Otherwise the next connection with those addresses would need `bind`. The kernel is asked for the state, so the splicer keeps none |
| Mirrors on ports above the ephemeral range | Not built: a listener on such a port would refuse one connection in 4,096 |

With both, the same run opened all 10,000. On an idle machine, three alternating runs opened 7,888 to 8,515 before and 10,000 after. They were not measured apart. **Wrong guesses:** the client's descriptors, the service's
limit of 16,384 streams, and the application's own TIME-WAIT, of which there was none.

## Names and routes

| Decision | Alternative, and why not |
|---|---|
| The pool is 198.19.0.0/16 | 100.64.0.0/10 is what ships and carriers use. Browsers take 198.19 for public, so Weir's own check of pages covers the device |
| An address is never reused | With reuse, a program's cached address leads to another host. A page could then fill the pool with made-up names, so beyond a quarter of it a new name must exist at the site. Checking every name would cost each first lookup a round trip |
| Routes with holes cut out, at first in the main table and [now in `local`](tun-routes.md) | Policy rules outlive a crash. `uidrange` would not keep other users out, since anyone can bind to the device |
| Without systemd-resolved, a first `nameserver` on loopback | At an address of the device, each query after a crash would wait for a timeout. A closed port answers at once. [Three servers](tun-dns.md) have replaced it |
| `ip` and `resolvectl` as programs | Netlink and D-Bus libraries add about 20 crates to the process that runs as root |

## Who answers DNS

The client was the computer's first name server, and forwarded public names. A killed client closed the port, but a stopped one kept it,
and each lookup then took the resolver's 5 s.

| Option | Why not, or why |
|---|---|
| The helper withdraws the server when a heartbeat fails | Lookups stall until it notices, and the network's names then go to the hotel's DNS |
| The helper refuses public names, so that the resolver asks its next server | Not every resolver goes on after a refusal |
| **The helper routes each query** | Chosen. It has the patterns, and asks the client only for those. Root now parses local users' queries, with the fuzzed parser that the client uses |

The further hop raised `gethostbyname` from 0.11 to 0.26 ms at the median, and from 0.23-0.38 to 0.48-0.61 ms at p99.

A stopped helper then had the same effect. A watchdog would need a timeout, and a service manager. Instead the helper passes its
sockets to the client, and both read them with the same router, so whichever runs answers. Lookups wait only while no holder of the
sockets runs.

An idle client has no link, so it learned of a new name only at its next poll. A fetch for every failed lookup of the computer would keep
it awake on a metered link. Only a name that public DNS denies, below the parent domain of a listed one, causes a fetch. A new name
that also has a public address, or lies in a new domain, still waits for the poll.

## Who has sent a datagram

| Option | Why not, or why |
|---|---|
| Ask which socket would receive the reply | The first version. [Another user can share the port](bugs/udp-owner.md), and a closed socket has no owner |
| `ip rule uidrange` | `SO_BINDTODEVICE` bypasses it |
| nftables' `meta skuid` | It needs another program, and a reload of the firewall removes the rule unless a process owns the table |
| **The device's own eBPF filter** | Chosen: 19 instructions, which end with the device |

The filter can only drop or shorten a packet. A drop would leave the sender without an ICMP error and the log without a line, so another
user's datagram loses its last byte. The client needs no lookup for a whole one, and `logger -d` works.

## UDP

A flow is a stream of framed datagrams. The design had a message beside the channels that is never repeated, and the protocol still
reserves it. Links are TCP, so the two differ only when a circuit is lost: the stream then delivers late what was in flight. In return
policy, limits, fair shares, the access log and failover needed no new code.

What a stream has taken cannot be dropped, so datagrams wait in a queue before it, and are dropped at an age of 50 ms. The stream may
hold only the bytes that it has sent in the last 10 ms. A fixed size would be either too much on a slow link or too little on a fast one.

The connector uses the application's source port if it is free. RTSP names that port in `SETUP`, and the player's first packets open the
flow, so media arrives as it does behind a home router. Answering `SETUP` with 461 would force TCP, but would change a stream's bytes.

## Not reached

- A refusal of another user's datagram also refuses the owner's first datagram from that port to that destination for 1 s.
- On Windows and macOS there is no device.

## On an idle machine

`scripts/measure-tun` on 32 idle cores of a virtual AMD EPYC, as ranges of three runs with loads of 3 s, at `8a5cd030`:

| | SOCKS5 | TUN |
|---|---|---|
| Echo, p50, ms | 0.74 to 0.79 | 0.84 to 0.89 |
| Download; upload, Gbit/s | 5.3 to 6.2; 5.0 to 5.2 | 5.9 to 6.6; 6.1 to 6.8 |
| Opens per second | 2,578 to 2,665 | 2,526 to 2,783 |
| `gethostbyname`, p99, ms | | 0.48 to 0.61 |
