# failover-32: a degraded relay among three interrupts streams for over 5 s

Status: specified behavior, not fixed

Found by a model tester that undid the two changes which 7484f4b made to the simulator. Both stay undone.

**Causes and fixes.** A teardown's transit time used up the margin for a killed process, so a reset came just after 5 s (2304). The two are now added. A connector
without a path announced that it still held its sessions (7206252), and no longer does. Seeds 3650, 6486, 43916, 110272, 112344 and 128442 pass since
[the rule for resets](failover-1.md), and 31610 passed at the last run.

Seed 7206252 failed again when the clients' accounts changed. The client had reset, but its report was stuck at the degraded relay, and the connector took a subflow
through that relay for a sign of a path: 7.4 s. Among exactly three relays, of which one has just failed, the connector now keeps its deadline unless a subflow answers.

Seed 3650 failed again after other changes of timing: 7.8 s. An entry that drops large packets goes silent and then answers a new dial, as after a fault of the client's own
network, for which the streams are held. A client now withdraws that conclusion when a teardown says that the same relay has lost a link to another.

**What remained.** About 4 of 5,700 seeds with three relays. Every path crosses the degraded relay, so while it passes no handshake a stream can only wait or be lost.
In 123130 the entry reports the client as silent, which the connector cannot tell from a sleep.
A relay that returns just before the deadline has a similar effect: one end has heard it and holds, and learns only from its next build that the other has reset (83000610, and after a crash on a long path 540036432).

**Tests.** `seeds::scenarios_that_once_failed_keep_every_promise`. The count of `DelayAmongThreeRelays` in `seeds.rs` bounds the rest.

**Cost.** Among three relays, a client that takes over 2 s to answer on its standby loses its streams when the connector's link to a relay goes silent.

**With [leases](../leases.md).** A stream among three relays waits for a degraded relay, or one that has returned, for its whole lease. That is now the rule, and such waits are more frequent than before, because the streams that used to be reset now wait too. With a lease of 5 s, the seeds above show no late reset. The simulator still counts these waits as `DelayAmongThreeRelays`.
