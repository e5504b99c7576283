# access-50: an unused token gives a lost enrollment a deleted membership

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a backup, a technician enrolled, and one of their groups was removed and added again. After a restoration with `skip-catch-up`, an unused token named that group, and the merge gave it to the earlier credential. cdf109b does not.

**Cause.** The other branch's entry still had the deleted group's id. The later invitation made the merge replace it with the id of the new group.

**Fix.** The merge drops such an id from the entry before it replaces any.

**Test.** `merge::unused_token_returns_no_membership_of_a_group_that_was_removed_and_added_again` of weir-controller, which fails without the fix.

**Rerun.** The finder's script holds, and so does that of [state-64](state-64.md).

**Cost.** None.
