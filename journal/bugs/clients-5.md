# clients-5: a UDP source port passes to another technician

Status: fixed, except for the flows of the last second before a power loss, or of a time with a full or stalled disk, and for [a service that has used up the ports](clients-28.md)

**Found by** a model tester. One technician's program used the fixed port 5004 and ended while the service still streamed to it. Seven seconds later another's used the same port, and 50 of its 100 datagrams were the first one's.

**Cause.** The connector bound the requested port whenever it was free. A port that the kernel selects could repeat another client's in the same way.

**Fix.** When a flow's socket closes, its port and the service's address are held for that client for 5 minutes, as RFC 4787 recommends for a NAT. Every new socket is checked after its `connect`, and takes another port if another client holds this one. An upgrade hands the holds over. A rollback to 0.3.0 forgets them, and works: with about 500 holds, it kept an open flow and an open stream.

| Option | Verdict |
|---|---|
| Keep the socket open | A descriptor for each ended flow, and no ICMP error that stops the sender |
| Hold the port towards every address | Two technicians could not use RTSP's usual port with different cameras |
| Take a held port after eight attempts, and keep the last 65,536 holds | The first fix. It leaked above 94 flows a second to one server (28,232 ports in 300 s), and above 109 in all |
| Refuse a flow when all ports are held | By itself, it limits one DNS server to those 94 flows a second |
| **A client reuses its own held ports once they are scarce, and is refused otherwise** | Chosen. 40,000 flows of 400 clients to one server hold under 6,000 ports. Only [a burst by each of many clients](clients-28.md) still uses them up |

**A restart.** The first fix kept the table only in memory. Now each flow is appended to the present minute's file before its first datagram, and again in each minute in which it is open. The next process holds what the last six files name. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Save the table at a clean stop | A crash is the case in which services keep sending, since no program has told them to stop |
| One log with compaction | Both processes of an upgrade would replace the other's file |
| Ignore requested ports for 5 minutes after a start | RTSP would fail for that time, and the kernel's choice can still collide |
| `fsync` before the first datagram | Every DNS query would wait for the disk. The files are synchronized once a second instead |

**Cost.** For 5 minutes the second technician's program does not get its own port towards that address, as if the first still used it. Nor does a program whose server has 4,096 holds. A new flow waits for one `write` on another thread, for at most 0.1 s. A client that reaches over 131,072 different addresses in 5 minutes is refused.

**Tests.** `source_port_of_an_ended_flow_passes_only_to_the_same_client` and `source_port_stays_held_through_a_restart_of_the_connector` in `networks::tun::flows`. In weir-endpoint, the tests of `flow::port_holds`, `flow::hold_files` and `flow::service_socket`.
