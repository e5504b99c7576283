# access-36: a staff list gives groups to a laptop that was cut off

Status: fixed

Found by a model tester of the controller's fixes, whose description is lost. A model developer found this bug in the commits that the tester had examined, so the two may differ.

**How it showed.** After `skip-catch-up`, one `sync` cut off a leaver, and a later one invited the name again. The relays then brought the leaver's enrollment. The next run of the same list gave the leaver's laptop the new groups.

**Cause.** The fix of [access-30](access-30.md) merged that enrollment without groups, so it counted as the name's credential.

**Fix.** A merge revokes an enrollment that was cut off if its name has been invited since. The token stays valid.

**Failed attempts.** None.

**Test.** `cutoff::staff_list_gives_no_group_to_a_merged_enrollment_whose_name_was_cut_off_and_invited_again` of weir-controller, which fails without the fix.

`cutoff::merged_enrollment_that_was_cut_off_gets_no_group_of_a_later_token` required that the laptop lacks a group, and now requires that it is revoked.

**Rerun.** A new script shows the bug on real processes before the fix, and holds after it.

**Cost.** None.
