# access-54: after a revocation before a merge, `--re-enroll` returns a withdrawn group

Status: fixed

Found by a model developer, with random commands and restorations on real processes.

**How it showed.** A name's token had `it` in a backup. After a restoration, the name was invited with `field`. The backup was restored without relays, and the name was revoked. After the merge, `invite --re-enroll` gave `it`.

**Cause.** A revocation ends the [mark](access-46.md) of an invitation, having applied it to the name's rows. This revocation did not know the mark, and the merge did not apply it.

**Fix.** The merge applies each new mark to the rows of a name that this database has revoked.

**Failed attempts.** None.

**Test.** `token_groups::revocation_before_a_merge_keeps_no_groups_that_a_lost_invitation_replaced` of weir-controller, which fails without the fix.

**Rerun.** `kept_groups_with_forks.py seed=17` holds.

**Cost.** Such a name needs `--group`.
