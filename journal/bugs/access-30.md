# access-30: an invitation readmits the laptop of a leaver who was cut off

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration, `sync` cut off a leaver whose enrollment was lost. `invite --re-enroll --group it` of that name then gave the leaver's laptop the group `it`.

**Cause.** The cutoff of [access-7](access-7.md) applied only to names without an entry. `invite`, `set-groups`, a later `sync` and a merge each add an entry for the groups of a token.

**Fix.** The cutoff is final, like any revocation. A write or merge that gives a name its first entry also adds a reserved entry with the cutoff that applied to the name, which nodes enforce. An enrollment that was cut off and that a later merge brings gets no groups, and is [revoked](access-36.md) if the name has a newer token. `sync` waits until the cutoff, which is the end of the restoration's second, has passed, so that every later generation is above it.

**Failed attempts.** None. Putting the cutoff into the name's own entry was rejected: groups beside a generation mean an enrollment, so `sync` would not invite the name after another restoration.

**Test.** `no_command_for_its_name_readmits_a_credential_that_was_cut_off`, `merge_readmits_no_credential_that_the_other_branch_has_cut_off` and `merged_enrollment_that_was_cut_off_gets_no_group_of_a_later_token` of weir-controller's `cutoff`, which fail without the fix.

The end of `upgrade::sync_after_a_restoration_revokes_a_leaver_whose_enrollment_is_unpublished` asserted the cause: that a later list readmits the laptop. It now requires that the laptop stays refused, and that the list's token gives exactly the listed group. A second model found it as strict.

**Rerun.** The finder's script is lost. A new one, with a leaver whom cdf109b enrolled, shows the bug before the fix. It holds after it, with `invite --re-enroll` and with `sync`.

**Cost.** A technician whom a truncated list cut off needs the token that the whole list issues. The directory has one more kind of reserved entry. A `sync` within 1 s of a restoration waits for up to 1 s.
