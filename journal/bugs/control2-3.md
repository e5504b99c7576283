# control2-3: a new limit of `sync --yes` has no upgrade step

Status: fixed

Found by a model tester of the fix.

**How it showed.** A job that took a group from 11 of 99 technicians was refused after the upgrade, with its leavers.

**Cause.** The limit of [identity-15](identity-15.md) is intended, and the changelog lacked it.

**Fix.** The changelog's upgrade table has it.

**Test.** `staff::unattended_sync_bounds_the_technicians_who_lose_groups` of weir-controller asserts the limit and its remedy.
