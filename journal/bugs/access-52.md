# access-52: a newer backup returns a group that an unmarked invitation withdrew before a merge

Status: fixed

Found by a model developer.

**How it showed.** As in [access-49](access-49.md), but the older backup, with `field`, preceded every restoration, and so had no mark. After the newer one was restored, `invite` without `--group` gave `it`, and the laptop reached that group's service.

**Cause.** An invitation that repeated the groups of an unmarked token left no mark.

**Fix.** For one `credential_lifetime` after a restoration, it leaves one, unless the name's entry was published after that restoration. The tag of [state-65](state-65.md) keeps such a mark from making unchanged groups unknown.

**Failed attempts.** Without the exception, the first `sync` of 40,000 invited names left a directory of 4.0 MB instead of 1.6 MB.

**Test.** `token_groups::unmarked_groups_repeated_before_a_merge_replace_those_of_a_newer_backup` of weir-controller, which fails without the fix.

**Rerun.** A new script shows the bug on real processes before the fix, and holds after it.

**Cost.** In that period, an invitation can add two reserved entries, or 60 bytes, to the directory: 2.4 MB for 40,000 names. The first `sync` adds none for the names that it publishes.
