# reports-5: a new person inherits a deleted user's access

Status: fixed

Found by a model tester.

**How it showed.** As [identity-12](identity-12.md), which is the same bug.

**Cause.** The deleted user's `externalId` was not kept without an issuer.

**Fix.** That of identity-12.

**Test.** `ownership::deleted_users_name_returns_only_to_its_external_id`, in weir-controller.
