# state-38: `audit --verify` reports tampering after the restoration of a 0.1.0 dump

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** All 24 unedited entries were reported as altered.

**Cause.** With the fix of access-13, the documented start on the empty database used up the replica's only sealing.

**Fix.** A start on a log that holds nothing but the controller's own tagged entries defers the sealing to the next start. That one seals only entries that are dated no later than the first.

**Failed attempts.** None.

**Test.** `audit::first_start_on_an_empty_database_defers_sealing_to_the_restored_backup` of weir-controller, which fails without the fix.

**Rerun.** `old_dump_restoration.py` holds.

**Cost.** After a deferral, the remainder of access-13 lasts until the replica's next start, for an edit that is also backdated.
