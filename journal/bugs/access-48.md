# access-48: a newer backup returns groups that an invitation had replaced

Status: fixed

Found by a model, from reading, and reproduced by a model developer.

**How it showed.** A name was invited with `it` between two backups. The older one was restored, and the name was invited with `field`. After the newer one was restored, `invite` without `--group` gave `it`, and the laptop reached that group's service. The same happened for a revoked name, and for a joiner of any `sync` but the first.

**Cause.** An invitation left a [mark](access-46.md) only if the database knew other groups. The older backup knew none.

**Fix.** For one `credential_lifetime` after a restoration, the invitation of a name without known groups leaves a mark too. Repeating a marked token's groups does not publish the name.

**Failed attempts.** None.

**Test.** `token_groups::newer_backup_returns_no_groups_that_were_replaced_in_an_older_one` of weir-controller, which fails without the fix.

**Rerun.** A new script shows the three cases on real processes without the fix, and none with it.

**Cost.** In that period, each newly invited name adds a reserved entry to the directory. A first invitation after the period leaves no mark.
