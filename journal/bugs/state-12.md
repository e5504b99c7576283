# state-12: `sync` reports an invitation and issues no token

Status: fixed

Found by model testers of the operator's tools and of admission.

**How it showed.** Once a reinstated technician's token had expired, each `sync` reported one invitation and issued nothing.

**Cause.** The invitation took the revoked enrollment for a current one, and skipped the name.

**Fix.** For `sync`, a name that was invited after its revocation counts as new.

**Failed attempts.** None.

**Test.** `staff::reinstated_name_is_invited_again_after_its_token_expires` of weir-controller, which fails with cdf109b.

**Rerun.** `operator/sync_reinstated_token_expired.py` and `admission/reinstated_token.py` hold, twice.

**Cost.** None.
