# promises-3: a paused replica sends old datagrams after newer ones

Status: open

**Found by** the model that made the last promise check. A connector was paused for 35 s beside a replica, to which its flows moved after 30 s. When it resumed, the service got datagram 145 after 439, from the old address, in 4 of 5 flows.
None was repeated, and no stale reply reached the program. The manual promises order.

**Cause.** The datagrams wait in the link's socket, ahead of the reset, and the connector forwards them as it reads them. It is the UDP form of [lead-4-late-open](lead-4-late-open.md).

**Not tried.** A connector that notices its own stall could drop the datagrams that it reads before a ping has been answered.

**Reproduction.** Run two replicas and a flow of numbered datagrams, and stop the flow's connector with SIGSTOP for 35 s. There is no test.
