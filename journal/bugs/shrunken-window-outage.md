# shrunken-window-outage: Weir's socket options end connections that plain TCP keeps

Status: fixed

Found by a model reviewer.

**How it showed.** A service lowered `SO_RCVBUF`, so that its window closed over data in flight. Its link then dropped packets for 35 s. Plain TCP completed, and Weir's connection ended after 18 s.

**Cause.** Behind such a window, Linux ends a connection after twice the maximum RTO of silence, and `TCP_RTO_MAX_MS` had lowered that from 120 s to 10 s. It scales the timeout of `tcp_retries2` too.

**The whole kind.**

| Mechanism | Ended a connection after | Now |
|---|---|---|
| `TCP_RTO_MAX_MS` on service sockets | 20 s behind a shrunken window | Not set |
| The pump's timeout for unacknowledged data ([failover-27](failover-27.md)) | 60 s | Deleted. The kernel's 15 minutes apply |
| Keepalive of service sockets | 30 to 60 s | 127 probes, 60 s apart |
| Keepalive of applications on other hosts, with the system's interval and count | 11 minutes on Linux, 25 s on Windows | The same |
| The control API's check of `SO_ERROR` | Any ICMP error | Only a connection that has ended |

The flush timeout stays: it runs only after the far application's reset, which plain TCP passes on at once. The other timers of the local interfaces bound handshakes and refusals.

Keepalive cannot be dropped, because only a probe tells a close from a half-close ([limits-23](limits-23.md)). Linux allows 127 probes, so 60 s is the shortest round interval that lasts for the 2 hours of RFC 1122.

**Test.** `networks::service_sockets::keepalive_ends_no_socket_within_two_hours` and `service_socket_keeps_the_maximum_retransmission_timeout`.

**Cost.** The stream of a host that vanishes for good keeps its slot for 15 minutes, or for 2 hours if it is idle and its application stays open. A service's close frees the slot after up to 2 minutes instead of 90 s.
