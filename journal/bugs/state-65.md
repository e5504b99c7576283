# state-65: after two restorations, `invite` forgets groups that never changed

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** In `cases.py case=same_groups`, a name was invited with `field` between two backups, and again after the older one was restored. After the newer one was restored, `list` showed `field`, but `invite` without `--group` issued a token with no group, and warned of that.

**Cause.** The mark of [access-48](access-48.md) held a generation and no groups. A restored database learned that it had lost an invitation, but not whether that one changed the groups.

**Fix.** A second reserved entry, named by an HMAC of the name and the groups, holds the mark's generation. A restored database keeps the groups of its row, or of the name's entry, if they match it. Nodes cannot guess the groups from it.

**Failed attempts.** None.

**Test.** `token_groups::lost_invitation_with_the_groups_of_a_newer_backup_keeps_them` of weir-controller, which fails without the fix.

**Rerun.** `cases.py case=same_groups` holds.

**Cost.** A mark takes two entries instead of one. See [access-52](access-52.md) for the figures.
