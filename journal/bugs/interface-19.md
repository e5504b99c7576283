# interface-19: a working admin is listed as revoked after a restoration

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** An admin who was revoked and added again after the backup was listed as `revoked`, and could run commands.

**Cause.** An admin's entry in the directory had the form of a revocation.

**Fix.** A [reserved entry](access-35.md) marks it as an admin's, and `add-admin` always publishes both. A restored database lists that admin as `unknown`. An entry that an earlier release wrote still looks like a revocation until the admin's next command.

**Failed attempts.** None.

**Test.** `recovery::admins_who_were_added_after_the_backup_are_listed_and_are_no_leavers` of weir-controller, which fails without the fix.

**Rerun.** `restore_lists_admin_as_revoked.py` holds.

**Cost.** `add-admin` signs a directory.
