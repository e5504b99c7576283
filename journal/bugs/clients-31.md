# clients-31: a UDP port that two technicians announce belongs to the first

Status: open, as a limit

Found by a model tester.

**How it shows.** Two programs name the local port 5004 to one server, as RTSP's `client_port` does. The first gets all 50 of the second one's datagrams, and the second none.

**Cause.** The server sends both streams from its one port to the connector's address and port 5004. Their headers are equal, so no rule of the connector can separate them. A NAT has the same fault.

**Options,** which a model rejected by reasoning and did not build:

| Option | Why not |
|---|---|
| Refuse the second flow | The port was announced over TCP, so the server sends without any flow |
| End the first flow too | Any technician could end another's video, and ephemeral ports collide by chance |
| Never keep a program's port | RTSP over UDP would work for nobody |
| Rewrite the announcement | A stream's bytes must not change, and TLS hides it |
| A source address for each client | The site would have to route a subnet to its connectors |

**Test.** `known_issues::datagram_to_a_port_that_two_clients_have_announced_reaches_no_other_client` in `networks::tun::flows` is expected to fail.
