# state-55: a merge voids a token of `sync --reinstate`

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After `skip-catch-up`, `sync --reinstate` invited a name whose revocation only the relays had. The token was refused after the merge.

**Cause.** A token counted as a reinstatement only if the database knew of the revocation.

**Fix.** For one `credential_lifetime` after a restoration, every token of `sync --reinstate` counts as one.

**Failed attempts.** None.

**Test.** `merge::token_of_a_staff_list_outlasts_a_merged_revocation_only_with_reinstate` of weir-controller, which fails without the fix.

**Rerun.** A script on real processes, written from this description, holds: the token enrolls after the merge, and only the new laptop has access. It holds with cdf109b too, so only the test has shown the failure.

**Cost.** None.
