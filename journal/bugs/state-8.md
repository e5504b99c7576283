# state-8: the upgrade locks out admins who predate a retirement

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `retire-keys` under 0.1.0 and an upgrade, every command was refused as signed by a retired key.

**Cause.** Retirements did not apply to admins in 0.1.0, and the new rule was applied to the past ones.

**Fix.** A certificate of 0.1.0 is accepted, and renewed, if the retirement in force has an untagged audit entry, which only 0.1.0 wrote. A later `retire-keys` ends it.

**Failed attempts.** None.

**Test.** `admin::retirement_by_version_0_1_0_does_not_end_its_admin_credentials` of weir-controller, which fails without the fix.

**Rerun.** `operator/upgrade_locks_out_admins.py` holds.

**Cost.** None.
