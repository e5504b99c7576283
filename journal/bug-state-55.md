# state-55: a merge voids a token of `sync --reinstate`

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `skip-catch-up`, `sync --reinstate` invited a name whose revocation only the relays had. The token was refused after the merge.

**Cause.** A token counted as a reinstatement only if the database knew of the revocation.

**Fix.** For one `credential_lifetime` after a restoration, every token of `sync --reinstate` counts as one.

**Failed attempts.** None.

**Test.** `merge::token_of_a_staff_list_outlasts_a_merged_revocation_only_with_reinstate` of weir-controller, which fails without the fix.

**Rerun.** It was a lead without a script; the test reproduces it on a real controller.

**Cost.** None.
