# recovery-quorum: a recovery misses a revocation that only an absent relay holds

Status: open

Found by a model tester on real processes. With two of three relays down, a revocation succeeds without a warning. The third relay and the connector then stop, the controller gets an old disk, and the first two return. The revoked technician is enrolled again, and can add a device, until the third relay returns. It takes more than the loss of one machine.

**Cause.** A write needs one relay and a catch-up a majority, so the two sets need not overlap. `recover` does not name the relays that it has not heard.

**Attempt.** `recover` no longer claims to have everything that the relays hold. It has no test yet.
