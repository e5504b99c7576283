# X13: kernel socket buffers are outside the limits

Status: fixed

200 clients that stopped reading held 8.7 MB in the sockets of a 4 MiB relay.

**Cause.** The kernel sizes each socket's buffers itself, and the relay wrote whatever they took.

**Fix.** The relay charges each socket's measured send queue to its budget, and writes no more than the socket's allowance. Admission and
credit see the smaller budget. [socket-memory.md](../socket-memory.md) has the options and the measurements.

**Still outside the limit.** Up to 4 KiB for each bulk connection, a partial record that a relay without memory leaves in the kernel, and
what arrives on credit costs the kernel beyond its size.

**Tests.** `faults::full_relay::kernel_socket_buffers_stay_within_the_limit`, and `send_memory::tests` in `weir-runtime`.
