# failover-134: the promise checker reports two false violations

Status: fixed

Found by a model developer, in a run of `scripts/check-promises`.

**How it showed.** `overlapping_faults` missed the outcome of an interruption at a client that it had killed 1.95 s later. `revocation_and_disks` counted a refusal after 5.14 s as late, although it had stopped the connector and every relay.

**Cause.** The checker ignored faults after a stream's last event, even if that event was an interruption. And the restart was recorded as a fault of only one client.

**Fix.** An interruption without an outcome lasts until the deadline of its causes. The restart also affects the client that the connector has to refuse. No limit changed.

**Test.** None in the project, since the changed code is itself a test.

**Rerun.** The two saved records have 1 and 6 violations before the change, and none after it.

**Cost.** None for the product.
