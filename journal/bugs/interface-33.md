# interface-33: `apply` counts no member who enrolled after the backup

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After a restoration, `list` showed three members of a group, and the preview of its removal said "memberships deleted: 0".

**Cause.** It counted only the names that have rows.

**Fix.** It counts the identities that `list` shows.

**Failed attempts.** None.

**Test.** `merge::preview_of_a_group_removal_counts_the_members_that_only_the_directory_has` of weir-controller, which fails without the fix.

**Rerun.** `apply_preview_after_restore.py` holds.

**Cost.** None.
