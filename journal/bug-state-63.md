# state-63: `sync` revokes a lost enrollment whose row quotes hide

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration, only `sessions` showed a technician. Two stray quotes hid that name's row, and `sync` revoked it.

**Cause.** The check of [state-60](bug-state-60.md) compared the quoted words with `list`, which lacks such names.

**Fix.** It compares them with the revocations of a dry run.

**Failed attempts.** None.

**Test.** `cutoff::lost_enrollment_between_quotes_is_not_revoked` of weir-controller, which fails without the fix.

**Rerun.** `cases.py case=hidden_lost_enrollment` holds.

**Cost.** A list with such words is sent twice. The controller knows no name for a lost enrollment without a session ([state-44](bug-state-44.md)), so the check cannot cover it: a well-formed list is read as written, and `lost-enrollments` ends that enrollment.
