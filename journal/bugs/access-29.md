# access-29: an old disk gives back a group that was withdrawn from a pending token

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `set-groups` withdrew a group that only a `--re-enroll` token had. On a disk from just before, the token enrolled with it.

**Cause.** The change signed no directory, so nothing revealed the old disk.

**Fix.** Every change to a token's groups signs a directory, also in a repeated delivery. The catch-up then voids the token.

**Failed attempts.** None.

**Test.** `merge::controller_with_an_old_disk_refuses_a_token_that_has_lost_a_group` of weir-controller, which fails without the fix.

**Rerun.** `old_disk_regroups_token.py` holds with both commands.

**Cost.** One more directory for such a change.
