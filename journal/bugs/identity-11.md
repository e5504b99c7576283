# identity-11: a new `externalId` is lost during an admin's revocation

Status: fixed

Found by a model tester.

**How it showed.** After the reinstatement the old subject signed in, and the new one was refused.

**Cause.** A revoked account keeps its subject, so that no login creates another account, and nothing replaced it later.

**Fix.** Every reinstatement by an admin goes through `reinstate_account`, which drops a subject that differs from `externalId`.

**Test.** `ownership::reinstated_user_signs_in_only_with_the_current_external_id`, in weir-controller.
