# identity-12: without single sign-on, a deleted user's name passes to another person

Status: fixed

Found by a model tester.

**How it showed.** A new user with the same `userName` and another `externalId` got what a policy gave the name.

**Cause.** A subject needed an issuer, so the deleted user's `externalId` was not kept.

**Fix.** It is kept with an empty issuer. For an earlier release's deletions it is read from the log ([control2-4](control2-4.md)).

**Test.** `ownership::deleted_users_name_returns_only_to_its_external_id`, in weir-controller.
