# state-48: `audit --verify` reports tampering if the last replica's first start after the upgrade does not complete

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A 0.1.0 replica enrolled a technician after the other's upgrade. Its own first start then failed on a busy port, or was restarted before its catch-up ended. From the next start on, the log counted as edited.

**Cause.** `audit-seals` was saved at once, but only memory said that those seals came from an upgrade and had to be published in the directory.

**Fix.** The file says so, and every start publishes what the directory lacks.

**Failed attempts.** None.

**Test.** `audit::entries_of_a_rolling_upgrade_verify_after_a_first_start_that_fails` of weir-controller, which fails without the fix.

**Rerun.** The tester's `seal_bound_lost_at_restart.py` holds with both faults.

**Cost.** A new variant in `audit-seals`, which no earlier release reads.
