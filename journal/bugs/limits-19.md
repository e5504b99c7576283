# limits-19: a small relay never catches up on a large change

Status: fixed

Found by a model tester of admission. A 4 MiB relay without a controller did not get an update of 2.3 MB.

**Cause.** That of limits-2: no gossip could exceed 7/16 of the budget.

**Fix.** That of limits-2. The sender also keeps up to two encoded updates beside its budget.

**Tests.** The simulator's `full_relay::a_restarted_relay_catches_up_on_an_update_beyond_its_limit`, which fails without the fix.

**Reruns.** `admission/large_directory.py`: synchronized after 1.1 s.

**Cost.** See limits-2.md.
