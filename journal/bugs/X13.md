# X13: kernel socket buffers are outside the limits

Status: fixed

200 clients that stopped reading held 8.7 MB in the sockets of a 4 MiB relay.

**Cause.** The kernel sizes each socket's buffers itself, and the relay wrote whatever they took.

**Fix.** The relay charges each socket's measured send queue to its budget, and writes no more than the socket's allowance. Admission and
credit see the smaller budget. [socket-memory.md](../socket-memory.md) has the options and the measurements.

**The repair queue.** A lossy link kept up to 48 KiB of copies that nothing counted. Each copy is now reserved, or else not kept, in which case TCP alone repairs the record.
`link::bulk::repair::tests` fills a hundred queues against one budget, and the simulator's conservation check includes them.

**Bulk connections.** Each may hold 5.3 KiB to send, and a link may have 15, so they could exceed the limit itself. Each now reserves 5.5 KiB. The headroom of tunnels would refuse them
whenever credit holds half of the pool, so theirs counts credit as free, and credit gives way. A client's further connections stop at half of the limit. A link's first one, and a neighbor's,
may take a sixteenth that circuits cannot. A sweep returns the reservation within 4 s of a close, and adds that of the connections which the relay has dialed.

**Cost.** A relay that is more than half full of circuits, links and sockets gives a client one bulk connection, which is slower on a lossy path.

**Still outside the limit.** A partial record that a relay without memory leaves in the kernel, and what arrives on credit costs the kernel beyond its size. Both are bounded by the connections and the credit that it has admitted.

**Tests.** `faults::full_relay::kernel_socket_buffers_stay_within_the_limit` and `bulk_connections_are_reserved_and_leave_half_of_the_limit`, and `send_memory::tests` in `weir-runtime`.
