# state-56: `audit --verify` reports an unedited backup on a replaced disk

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** With more than 1,024 entries of 0.1.0, the last entries of a backup from before the upgrade were reported as altered.

**Cause.** A replica on a new disk seals nothing if the database has seals, so nothing covered the entries after the backup's last checkpoint.

**Fix.** Such a replica trusts those entries, as one that starts on that backup does.

**Failed attempts.** None.

**Test.** `audit::old_backup_verifies_on_a_disk_that_was_replaced_before_its_restoration` of weir-controller, which fails without the fix.

**Rerun.** `unedited_backup_is_reported.py` holds.

**Cost.** The remainder of [access-13](access-13.md) includes those entries on such a replica.
