# control2-4: a user whom the previous release deleted returns under another name

Status: fixed

Found by a model tester of the fix.

**How it showed.** Without single sign-on, the same `userName` and `externalId` became `ada-2`, and lost the policies that name `ada`.

**Cause.** The fix of [identity-12](identity-12.md) assumed that such a user's `externalId` was unknown.

**Fix.** The log still has it, so the snapshot derives it from each deletion.

**Test.** `ownership::deleted_user_without_a_stored_subject_returns_only_with_its_external_id`, in weir-controller.
