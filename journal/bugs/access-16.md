# access-16: `sync` leaves a withdrawn group in a pending token

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** An enrolled technician held a `--re-enroll` token with a further group. `sync` said "No changes", and the new laptop had that group.

**Cause.** The plan compared only the enrollment's groups.

**Fix.** It also compares those of a valid, unused token, and reports and makes that change.

**Failed attempts.** None.

**Test.** `staff::sync_withdraws_a_group_from_a_pending_token` of weir-controller, which fails without the fix.

**Rerun.** `sync_ignores_pending_token.py` holds.

**Cost.** One more query for each `sync`. Not measured.
