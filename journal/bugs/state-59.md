# state-59: `invite` without `--group` drops an invited name's groups after a restoration

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration, `sync` undid an `invite --group`. The next `invite` of that name gave a token without groups.

**Cause.** The mark of [access-46](access-46.md) could only rise. `sync` and `set-groups` raised it above the token's generation, so the database took its own current row for an outdated one.

**Fix.** The invariant is that a name without a credential keeps the groups of its last `sync`, `set-groups` or `invite --group`. If a restoration has lost that `invite --group`, they may be unknown, but are not those of an earlier command.

A mark now means only that an invitation has left the name's entry behind. Publishing the name's groups clears it, and it does not apply to a token that no restoration has voided. `revoke` stores the groups by the same rule. It had stored the entry's, which a later `--re-enroll` returned.

**Failed attempts.** None.

**Test.** The three tests of weir-controller's `token_groups`, which fail without the fix. One checks seeded sequences of those commands, backups and restorations of the latest backup against the invariant. One case of `merge::groups_of_an_invitation_between_two_restorations_are_kept_or_unknown` expected no groups after a lost `set-groups`, and now expects that command's groups.

**Rerun.** `cases.py case=reissued_token_has_no_groups` holds, as do the scripts of [access-40](access-40.md), access-46 and [state-57](state-57.md).

**Cost.** One more reserved entry for a name whose mark is cleared, or whose void token `set-groups` changes.
