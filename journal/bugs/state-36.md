# state-36: a frozen replica delays `invite` by 10 s

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** With one replica stopped before its commit, `invite` through the other took 10 s.

**Cause.** `invite` relied on the preemption in the recording of its admin, which takes no write lock since the fix of access-15.

**Fix.** Each batch of an invitation preempts a frozen write itself, as the other admin commands do.

**Failed attempts.** None.

**Test.** `database_link::invitation_preempts_a_frozen_write` of weir-controller, which fails without the fix.

**Rerun.** `frozen_replica_delays_invite.py` holds, at 1.2 s.

**Cost.** None.
