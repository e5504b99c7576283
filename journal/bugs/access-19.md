# access-19: a lowered `directory_lifetime` has no effect

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After a restart with 10 s the directory kept its 7 days, and cut-off nodes served a revoked technician.

**Cause.** The directory was signed again only if too little time remained.

**Fix.** A starting replica also signs if too much remains. It does so once, so that replicas with different settings do not sign in turns.

**Failed attempts.** None.

**Test.** `enrollment::lowered_directory_lifetime_takes_effect_at_the_start` of weir-controller, which fails without the fix.

**Rerun.** `lowered_directory_lifetime.py` holds.

**Cost.** None.
