# state-30: a merge removes the groups of a listed technician

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** A name was revoked in the backup and enrolled again after it. `sync` listed it after `skip-catch-up`, and the merge removed its groups.

**Cause.** The fix of access-9 recorded nothing for a listed name that seemed revoked, so the merge took it for unlisted.

**Fix.** `sync` records the listed groups of such a name, and the merge gives them to it.

**Failed attempts.** None.

**Test.** `merge::name_that_was_reinstated_after_the_backup_gets_the_groups_of_a_later_staff_list` of weir-controller, which fails without the fix.

**Rerun.** `merge_restores_access.py case=reinstated` holds.

**Cost.** A row for each such group.
