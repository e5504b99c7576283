# identity-17: removed groups count against the limit of 64

Status: fixed

Found by a model tester.

**How it showed.** A SCIM user who had been in 64 since removed groups could join no other, and the whole `PATCH` failed, with its removals.

**Cause.** An account keeps the ids of groups that `apply` has removed.

**Fix.** Every writer checks the limit in `enforce_group_limit`, which first drops such ids. It does so only above the limit, so a large group's change does not scan the topology for each member.

**Test.** `scim::removed_groups_do_not_count_against_the_limit`, in weir-controller.
