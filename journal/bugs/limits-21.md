# limits-21: a client buffers more than it has reserved

Status: fixed

**Found by.** The simulator, on seed 7257017.

**Symptom.** 26,536 bytes were buffered against 26,098 reserved.

**Cause.** The three logs of a session shared their floors in the reservation, but each could also use its own floor when memory was short. Reports and control signals could exceed the floor too.

**Fix.** Each log's bytes above its own floor are reserved, and the session's floor includes 1 KiB for control signals.

**Test.** `the_logs_of_several_lanes_stay_within_their_reservation` runs that seed, and failed before the fix. `mixed_writes_under_full_budgets_neither_stick_nor_exceed_a_limit` checks the same in drawn scenarios.

**Rerun.** The seed passes.

**Cost.** See [data-8](data-8.md).
