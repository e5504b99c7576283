# void-token-clock: a void token works again after a clock's correction

Status: fixed

Found by a model tester.

**How it showed.** An admin was revoked while the controller's clock was ahead. After the correction, that admin's unused token enrolled a device.

**Cause.** Voiding set the expiry to the present time, and skipped the tokens that looked expired.

**Fix.** It sets 0, for every unused token. So does the voiding after a loss of entries, which skipped the same ones.

**Test.** `recovery_tests::token_that_a_replica_with_a_fast_clock_has_voided_is_void_by_every_clock`.
