# Routes that complete a handshake and carry nothing

**Problem.** The dialer took a finished handshake as proof of a route. A link's handshake has no packet above 600 bytes, and passes where
traffic does not. Each redial then chose the same route:

| Network (Linux namespaces, no added delay) | Before | After |
|---|---|---|
| Drops packets above 1,124 bytes without ICMP, `tcp_mtu_probing = 1` | 54 of 200 kB in 75 s, 244 interruptions. Plain TCP took 13 s. `doctor` found no problem | `doctor` names it, and 200 kB follow at once |
| The same with `tcp_mtu_probing = 0`, where plain TCP hangs, and without `doctor` | Not run | 200 kB in 6.0 s, keystrokes pause for 4.9 s |
| Discards a flow without SNI after 4 kB | No page, 563 connections | 3 of 3 echoes of 50 kB |
| The same after 30 kB | Not run | 3 of 3, with 33 connections |
| Only IPv6 and NAT64, relays with IPv4 literals | No page in 30 s | A page after 0.1 s |

**Options.** Only the last was built.

| Option | Cost |
|---|---|
| Pad each handshake to full size, as QUIC does | Triples a dial's 1,450 bytes, lets a slow handshake pick small segments by chance, and misses the firewall |
| Probe before each `Hello` | A round trip more for each dial, also after an outage at 700 ms |
| Rotate the route after each stall | Every outage and relay failure would put a client in a WebSocket with small segments |
| Rely on `tcp_mtu_probing` | It starts after 3 s, a link is silent after 1.7 s, and most hosts have it off |
| **After a stall, probe the route on a new connection, and compare others only if that stalls too** | Nothing without a stall. One more dial after a stall, and 12 to 258 KiB if the relay answers |

`TCP_MAXSEG` on the dialer's socket fixes both directions, since the SYN carries it. There is one size, 536: a second step would cost
another probe, and the headers take only 6% more of the link.

**Wrong guesses.**
- That a stalled link becomes silent. With an MTU of 600 the client replaced each link after 1 s, before the timeout, and no check ever
  ran. Closing a link that still waits for a pong now counts too, and the first page then took 7.3 s.
- The first lab test dropped large packets in the sender's `postrouting` hook. That sees them before segmentation, so small segments
  never passed either. The rules are now at the receiver.
- That one comparison tells a bad route from bad luck. At 10% loss and 700 ms, and with outages of 1 to 4 s at 5% loss, the plain probe
  stalled twice while another passed. In 2 of 8 runs of 100 s the client then closed its links and kept a WebSocket or small segments.
  The stalled route is now probed again as soon as another has passed: 0 of 8 runs, which is too few to give a rate. That probe overlaps
  the first one's timeout, so 200 kB through a black hole took 5.8 to 7.8 s, against 5.6 to 7.6 s before.

**Limits.** Each process finds the workaround again, so a `weir connect` without a running client pays about 6 s each time. A firewall
that cuts after more than 129 KiB is not recognized. `doctor` probes as far as the entry relay, not the site's uplink.
A black hole between a proxy and the relays has no workaround, since the proxy chooses that connection's segment size: streams stall, and
`doctor` says `connection_stalls`. With one between all pairs of six relays, each pair needs its own check, and 200 kB took 28 and 35 s.

**The portal.** `doctor` asks port 80 of three relays for a page that no operator serves. A well-known third party's page, as browsers
use, would tell that party about each technician.
