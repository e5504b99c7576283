# state-35: `weir forward` cannot edit a file whose group is root

Status: fixed

Found by a model tester of the fixes.

**How it showed.** The owner got "Operation not permitted".

**Cause.** The fix of [state-16](state-16.md) required the old group.

**Fix.** If the group cannot be kept, the owner's group gets the permissions of others.

**Failed attempts.** None.

**Test.** `settings::owner_who_is_not_in_the_group_of_the_file_adds_a_forward` of the interface tests.

**Rerun.** The tester's `owner_cases.py mode=group` holds.

**Cost.** None.
