# X13: kernel socket buffers are outside the limits

Status: fixed

200 clients that stopped reading held 8.7 MB in the sockets of a 4 MiB relay.

**Cause.** The kernel sizes each socket's buffers itself, and the relay wrote whatever they took.

**Fix.** The relay charges each socket's measured send queue to its budget, and writes no more than the socket's allowance. Admission and
credit see the smaller budget. [socket-memory.md](../socket-memory.md) has the options and the measurements.

**The repair queue.** A lossy link kept up to 48 KiB of copies that nothing counted. Each copy is now reserved, or else not kept, in which case TCP alone repairs the record.
`link::bulk::repair::tests` fills a hundred queues against one budget, and the simulator's conservation check includes them.

Bulk connections are not charged. A reservation at their admission would refuse them whenever credit holds half of the pool, and put those links' transfers ahead of their
keystrokes. It was not built. The protocol allows 15 for each link, and a relay admits links by its budget.

**Still outside the limit.** Up to 5.3 KiB for each bulk connection, a partial record that a relay without memory leaves in the kernel, and
what arrives on credit costs the kernel beyond its size.

**Tests.** `faults::full_relay::kernel_socket_buffers_stay_within_the_limit`, and `send_memory::tests` in `weir-runtime`.
