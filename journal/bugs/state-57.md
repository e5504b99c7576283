# state-57: an unused token removes the listed groups of a laptop that is merged later

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After `skip-catch-up`, `sync` listed a name and `invite --re-enroll` gave it a token with another group. The merge then left the name's laptop no groups.

**Cause.** The fix of [access-40](access-40.md) kept only the groups that the token also had.

**Fix.** The merge keeps the groups of the later `sync` or `set-groups`, except those that only the token may have added.

**Failed attempts.** None.

**Test.** A new case of `merge::unused_token_gives_no_group_to_an_enrollment_that_is_merged_later` of weir-controller, which fails without the fix.

**Rerun.** `cases.py case=listed_laptop_loses_groups` holds.

**Cost.** A group that both the list and the token add reaches the laptop at the next `sync`.
