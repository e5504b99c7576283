# access-9: a merge undoes a later command

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `skip-catch-up`, a `set-groups` or `apply` that equaled the backup lost to an earlier, wider grant. Any write undid a change of `controllers`, and a revoked name was listed as `unknown`.

**Cause.** A command that changed nothing got no version, the controllers came from the newer directory, and the groups of a revoked name were kept.

**Fix.** The merge by field of journal/bugs/state-1.md. A command records the version of each field that it sets, changed or not: `apply` for the whole topology, and `sync` for every technician. A later file removes no group or node that its branch did not know, since that needs confirmation. An unknown technician whom a later staff list lacks loses all groups, and the next `sync` revokes the name within its limit. A merged revocation also voids an unused token that was issued without `--re-enroll`.

**Failed attempts.** None.

**Test.** `merge::later_command_wins_although_it_equals_the_backup`, `later_command_leaves_the_fields_that_it_did_not_set` and `merge_revives_no_revoked_name_and_no_deleted_membership` of weir-controller, which all fail with cdf109b.

**Rerun.** All four cases of `operator/merge_undoes_later_command.py` hold, twice.

**Cost.** That of state-1.

**Review.** The fix caused state-30, and missed access-22.
