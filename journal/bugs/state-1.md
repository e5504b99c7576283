# state-1: `apply` before a merge erases node keys and memberships

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `skip-catch-up` and `apply` of the unchanged file, the merge left all four nodes `not-invited` and the technician without groups, and a later revocation was not enforced.

**Cause.** A merge let the whole later entry win. The restored database had written its nodes without keys, and had drawn new ids for the groups.

**Fix.** `merge.rs` merges by field. A node's keys come from the branch with its latest enrollment or revocation, and its region, site and addresses from the later file. A group that both branches created keeps the older id, and the members, tokens and policies of the other id move to it. A group that one branch removed keeps none of its earlier members.

The directory has one version for each entry, and its format cannot change while older nodes run. So the version of each field is in a new table, `edit_versions`. Directories that an earlier release signed are dated by their entries, as before.

**Failed attempts.** None. Deriving a group's id from its name was rejected: existing networks have random ids, and it would revive the members of a removed group.

**Test.** `merge::applying_the_current_file_before_a_merge_keeps_keys_and_memberships` and the seeded `model::access_follows_the_confirmed_commands_through_restorations` of weir-controller, which both fail with cdf109b. The model found one fault in the fix: a membership was lost if the other branch had removed and re-created its group before it was granted.

**Rerun.** `operator/apply_before_merge.py` holds with both sources, twice.

**Cost.** Migration 0006. Three more statements for each signed directory, and a row for each technician.
