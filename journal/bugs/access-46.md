# access-46: a second restoration returns a group that an invitation had withdrawn

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration, `invite --group` changed an invited name's groups. After another restoration, `invite` gave the earlier groups, or none.

**Cause.** Since [access-40](access-40.md), the name's entry can differ from its token, and a restored database preferred the entry.

**Fix.** Such an invitation leaves the entry unchanged and publishes a mark with its generation. A restored database uses its token's groups if the token is that new, and otherwise treats them as unknown.

**Failed attempts.** None.

**Test.** `merge::groups_of_an_invitation_between_two_restorations_are_kept_or_unknown` of weir-controller, which fails without the fix.

**Rerun.** Both variants of `cases.py case=invited_groups_are_lost` hold.

**Cost.** One more kind of reserved entry. A name whose groups are unknown needs `--group`.
