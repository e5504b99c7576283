# recovery-quorum: a recovery misses a revocation that only an absent relay holds

Status: fixed

Found by a model tester on real processes.

**How it showed.** With two of three relays down, a revocation succeeded without a warning. The third relay and the connector then stopped, the controller got an old disk, and the first two returned. The revoked technician was enrolled again, and could add a device, until the third relay returned.

**Cause.** A write needed one relay and a catch-up a majority, so the two sets did not need to overlap. `recover` did not name the relays that it had not heard.

**Fix.** A command is confirmed by at least half of the relays, which overlaps every majority. Replicas share what their relays have saved in the table `relay_copies`, because behind a load balancer none sees all polls. `recover` names the absent relays.

**Rejected.** Refusing a command without a quorum would leave a thief's access in force while relays are down. A catch-up that waits for all relays would let one dead relay stop all administration after each restart. So such a command takes effect, and is reported as unconfirmed.

**Test.** `quorum::*` of weir-controller. The first fails with a quorum of one.

**Cost.** A command waits for the median relay instead of the fastest. On PostgreSQL, one without a quorum returns after 3 s.
