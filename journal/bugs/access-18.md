# access-18: an admin who was revoked after the backup skips the catch-up

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** Before any node had polled the restored controller, the admin ran `skip-catch-up` and added another admin, who survived the merge.

**Cause.** The command was authorized by the database that it declares current.

**Fix.** It needs a signature by the newest key of `network-key`, which `weir admin` makes from its state directory. A controller cannot tell a restart from an old disk, so this always applies.

**Failed attempts.** Waiting for the reachable relays first left the script's case open.

**Test.** `recovery::admin_who_was_revoked_after_the_backup_cannot_skip_the_catch_up` of weir-controller, which fails without the fix.

**Rerun.** `revoked_admin_skips_catch_up.py` holds.

**Cost.** `skip-catch-up` must run on a controller, with the new `weir admin`. CHANGELOG.md says so.
