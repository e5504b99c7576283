# state-70: a `sync` that a database outage fails reports no revocation

Status: fixed

Found by a model tester of the controller's fixes. It is a remainder of [state-67](state-67.md).

**How it showed.** PostgreSQL stopped for 3 s after the first batch. Neither the command nor its repetition named the revoked technician.

**Cause.** The command asked only once for its committed changes, during the outage.

**Fix.** It asks each second while the storage is unavailable. After 20 s it says that it may have made changes, which `audit` lists.

**Failed attempts.** None.

**Test.** `staff::sync_reports_its_revocation_once_the_database_is_readable_again` of weir-controller, which fails without the fix.

**Rerun.** `cases.py case=sync_database_restart outage=3` holds.

**Cost.** During a longer outage, `sync` fails 20 s later.
