# access-49: a newer backup returns a group that an invitation withdrew before a merge

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** A name's token had `field` in an older backup and `it` in a newer one. The older one was restored without relays, and the name was invited with `field`. After the merge and a restoration of the newer one, `invite` without `--group` gave `it`.

**Cause.** Since [access-48](access-48.md), an invitation that repeated a marked token's groups did not renew the mark.

**Fix.** It renews the mark, and still does not publish the name.

**Failed attempts.** None.

**Test.** `token_groups::groups_repeated_before_a_merge_replace_those_of_a_newer_backup` of weir-controller, which fails without the fix.

**Rerun.** `cases.py case=repeated_groups` holds, as do three seeds of `kept_groups.py`.

**Cost.** If a restoration loses such an invitation, the name needs `--group`, unless the backup has the same groups ([state-65](state-65.md)).
