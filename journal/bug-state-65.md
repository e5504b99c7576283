# state-65: after two restorations, `invite` forgets groups that never changed

Status: open

Found by a model tester of the controller's fixes.

**How it showed.** In `cases.py case=same_groups`, a name was invited with `field` between two backups, and again after the older one was restored. After the newer one was restored, `list` showed `field`, but `invite` without `--group` issued a token with no group, and warned of that.

**Cause.** The mark of [access-48](bug-access-48.md) holds a generation and no groups. A restored database learns that it has lost an invitation, but not whether that one changed the groups.

**No fix was tried.** It needs the groups or their digest in the mark, which is a new kind of directory entry. The mark stays, since without it a withdrawn group returns. `invite --group` gives the groups back.

**Test.** `known_issues::lost_invitation_with_the_groups_of_a_newer_backup_keeps_them` of weir-controller is an expected failure.
