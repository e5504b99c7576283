# state-28: a `sync` that starts again hides its own revocations

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** Beside one `set-groups`, `sync` reported 1,088 of 40,002 changes, without its revocation.

**Cause.** The fix of access-6 repeated a superseded request, whose new plan held only the remainder.

**Fix.** The controller returns the changes that it has made. `weir admin` adds them to its report, and counts them against `--max-revocations`. The fix of state-39 covers a replica that dies instead.

**Failed attempts.** None.

**Test.** `interruptions::sync_that_starts_again_reports_all_of_its_changes` of weir-controller, which fails without the fix.

**Rerun.** `sync_retry_hides_revocations.py` holds.

**Cost.** A new reply. A cdf109b `weir admin` gets an error with the number of changes instead.
