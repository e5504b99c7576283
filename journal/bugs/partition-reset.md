# partition-reset: a partition between relays resets streams that both ends could keep

Status: fixed

Found by a model tester on real processes. With four relays split in pairs for 6 s, three of four clients reset their streams as `too_few_relays`, although they reached every relay. It also happened among six relays, where the other side had a path.

**Cause.** A shortage needs the agreement of every relay that an endpoint hears. A client hears only its two entries, which were on one side.

**Fix.** A client in an outage dials relays that the report leaves out, and an answer from one refutes it. The reset at first did not wait for that dial: see [history-11](history-11.md).

**Test.** `streams_survive_a_partition_between_the_relays` in the simulator.
