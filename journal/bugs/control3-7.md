# control3-7: the name of a deleted user without `externalId` passes to another subject

Status: fixed

Found by a model tester of an earlier fix.

**How it showed.** The provider deleted `ada`, who had no `externalId`, and created an `ada` with one. The new user got the policies that name `ada`.

**Cause.** The test for a deleted user's stored `externalId` had replaced the test for a deletion by the provider, and passed if there was none.

**Fix.** Without a stored `externalId`, the name of a user whom the provider has removed passes only to a user without one.

**Test.** `ownership::name_of_a_deleted_user_without_an_external_id_passes_to_no_subject`, in weir-controller.
