# packet-collapse: a network whose hosts are limited by packets stays overloaded

Status: open

**Found by** a model, in [three runs at full size](../time-use.md#with-each-stall-measured) and [two at a fifth](../beyond-target.md).

**How it shows.** Once the relays' hosts carry all the packets that they can, queues of 1 to 30 s form in front of them. Goodput falls below what the same hosts carried just before,
streams are interrupted by the million, and reports come late. It lasts as long as the load. No byte is wrong.

**Cause, as far as it was measured.** The response to the queue is more work. Clients build five times as many circuits, their CPU time and the relays' doubles or triples, and a packet carries fewer bytes.
The relays' threads stay below the load at which they refuse work, because the queue is in front of the host. Which rule starts the builds has not been traced.

**Tried.** Deferred reports and confirmed competition lowered the interruptions by a third and the sockets' memory by 30%, in one pair of runs. The collapse remained.

**Not tried.** A budget for builds that follows the queue on all of a client's links, and refusing opens on that evidence.

**Test.** `scenarios/beyond-target.toml` misses its limits, and needs 26 hosts. No test in CI shows it: the lab and the simulator limit bytes, and not packets.
