# clients-5: a UDP source port passes to another technician

Status: fixed within a connector's run and its upgrades; open after a restart, and above about 100 ended flows a second

**Found by** a model tester. One technician's program used the fixed port 5004 and ended while the service still streamed to it. Seven seconds later another's used the same port, and 50 of its 100 datagrams were the first one's.

**Cause.** The connector bound the requested port whenever it was free. A port that the kernel selects could repeat another client's in the same way.

**Fix.** When a flow's socket closes, its port and the service's address are held for that client for 5 minutes, as RFC 4787 recommends for a NAT. Every new socket is checked after its `connect`, and takes another port if another client holds this one. An upgrade hands the holds over. A rollback to 0.3.0 forgets them, and works: with about 500 holds, it kept an open flow and an open stream.

| Option | Verdict |
|---|---|
| Keep the socket open | A descriptor for each ended flow, and no ICMP error that stops the sender |
| Hold the port towards every address | Two technicians could not use RTSP's usual port with different cameras |
| Refuse a flow when all ports are held | One DNS server would be limited to about 94 flows a second (28,232 ports in 300 s). After eight held ports in a row the flow takes the one whose hold ends first, and never the requested one |

**Cost.** For 5 minutes the second technician's program does not get its own port towards that address, as if the first still used it. The table has up to 65,536 entries.

**Limit.** The table is in memory, so a connector that restarts or crashes forgets it, as a NAT does. It keeps the last 32,768 to 65,536 holds, so one can end early above 109 ended flows a second, and all do above 218. Neither has had an attempt at a fix: surviving a crash needs a write to disk before each flow's first datagram.

**Tests.** `networks::tun::flows::source_port_of_an_ended_flow_passes_only_to_the_same_client`, and in weir-endpoint `flow::port_holds::tests` and `port_that_the_kernel_selects_is_checked_against_the_holds`. Expected to fail: `known_issues::source_port_stays_held_through_a_restart_of_the_connector` and `known_issues::hold_lasts_its_time_at_any_rate_of_flows`, in the same two modules.
