# access-45: a staff list returns access to a laptop from a newer backup

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a cutoff, a newer backup with the leaver's record was restored. A later list with the name gave that laptop its groups.

**Cause.** The fix of [access-42](access-42.md) only removed the groups.

**Fix.** The merge revokes that enrollment.

**Failed attempts.** None.

**Test.** `cutoff::record_in_a_newer_backup_returns_no_access_that_was_cut_off` of weir-controller, which now also applies such a list, and fails without the fix.

**Rerun.** `cases.py case=newer_backup_then_list` holds.

**Cost.** That name needs `--reinstate`.
