# control-9: a recovery on a new disk voids every unused token

Status: fixed

Found by a model tester.

**How it showed.** After `add-admin admin --offline`, 20 of 20 tokens had expired.

**Cause.** A replaced credential counted as a revoked admin.

**Fix.** The Recovery steps and the error ask for a new name, which keeps every token. Under the old name, `recover` lists the void ones.

**Failed attempt.** Keeping the tokens of a replaced credential also kept those of a stolen one, which a model tester showed. It was undone.

**Test.** `recovery::offline_admin_keeps_the_tokens_under_a_new_name_and_reports_them_void_under_the_old_one`.
