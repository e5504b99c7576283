# state-64: after a start from `network-key` alone, an unused token leaves a laptop no group

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** A controller started with an empty database and without relays. `sync` and `invite` gave an enrolled name the group that it already had. After the merge, its laptop had no group.

**Cause.** An unused token must add no group to an earlier credential, so the merge keeps only those that the other branch has too. It compared ids, and each branch had its own id for the group.

**Fix.** The comparison resolves the merge's aliases first.

**Failed attempts.** None.

**Test.** `merge::unused_token_of_a_database_that_started_empty_keeps_only_the_groups_of_the_credential` of weir-controller, which fails without the fix.

**Rerun.** `cases.py case=key_only_merge` holds, as do its two variants.

**Cost.** None.
