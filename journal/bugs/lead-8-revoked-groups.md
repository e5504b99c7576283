# lead-8-revoked-groups: `--re-enroll` after `revoke` takes an unused token's groups

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A technician in `field` held an unused token for `ops`. After `revoke`, `invite --re-enroll` gave `ops`. The lead's other parts are in access-21.md and interface-17.md.

**Cause.** The newest row supplied a revoked name's groups.

**Fix.** `revoke` writes the groups in force to all rows of the name.

**Failed attempts.** None.

**Test.** `staff::revoked_name_keeps_its_groups_and_not_those_of_an_unused_token` of weir-controller, which fails without the fix.

**Rerun.** No script shows it. The model of `operator/admin_model.py` expects the former behavior, and was not rerun.

**Cost.** None.
