# control-9: a recovery on a new disk voids every unused token

Status: fixed

Found by a model tester.

**How it showed.** After `add-admin admin --offline`, 20 of 20 tokens had expired.

**Cause.** A replaced credential counted as a revoked admin.

**Fix.** Only `revoke` voids an admin's tokens, also those of the replaced credential.

**Cost.** A stolen credential needs `revoke`, as the manual now says.

**Test.** `recovery::admin_credential_that_is_replaced_offline_keeps_its_tokens_until_a_revocation`.
