# state-39: a replica's restart hides a `sync`'s revocations

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** `sync` failed over, exited with 0, and omitted its revocation.

**Cause.** The next replica's plan held only the remainder. The fix of state-28 kept the committed changes in the first one's memory.

**Fix.** Each batch stores its changes under the command's id, in its own transaction, for a day. Any replica returns those that the caller lacks before it continues, so they are reported and count against `--max-revocations`.

**Failed attempts.** None.

**Test.** `interruptions::sync_that_fails_over_reports_the_changes_of_its_first_attempt` of weir-controller, which fails without the fix.

**Rerun.** `sync_failover_hides_revocations.py` holds with all 40,001 changes, and so does `remaining_cases.py case=sync`.

**Cost.** Migration 0009, a query parameter, and one row for each batch; not measured. A cdf109b replica records nothing.
