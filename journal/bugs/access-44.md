# access-44: a merge restores a membership of a group that was removed and added again

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `skip-catch-up`, `sync` listed a revoked name, and `apply` removed one of its groups and added it again. A merge then brought the name's reinstatement, with that group.

**Cause.** The list's groups were recorded by name, and so applied to the new group.

**Fix.** They apply only to groups that existed at the `sync`.

**Failed attempts.** None.

**Test.** `merge::staff_list_gives_a_merged_reinstatement_no_group_that_was_removed_since` of weir-controller, which fails without the fix.

**Rerun.** `admin_history.py seed=142 steps=100 fork=2 probes=0` holds.

**Cost.** None.
