# access-8: a restoration gives back a removed group

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After backup, `set-groups`, `revoke` and restoration, `invite --re-enroll` gave the backup's groups. So did a name that was only invited at the `set-groups`.

**Cause.** The directory had no groups for a revoked name or for one with only a token, so the backup's row supplied them.

**Fix.** `set-groups`, an invitation with other groups and every enrollment publish the groups. A revoked name's entry has none, which is how every release tells it from an active one. So a database that learns of a revocation from a merge forgets that name's groups, and `--re-enroll` asks for `--group`.

**Failed attempts.** None.

**Test.** `merge::re_enrollment_after_a_restoration_regains_no_removed_group` of weir-controller, which fails with cdf109b.

**Rerun.** Both cases of `operator/restore_undoes_group_change.py` hold, twice.

**Cost.** Regrouping invited names now grows the directory. `--re-enroll` asks for `--group` after any recovered revocation, even if the groups had not changed.

**Review.** access-22 is a case that this fix missed.
