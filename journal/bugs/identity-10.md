# identity-10: `link --none` has no effect on a SCIM user

Status: fixed

Found by a model tester.

**How it showed.** The command said that the user could no longer sign in, and the next login succeeded.

**Cause.** A login links the account again by `externalId`.

**Fix.** SCIM owns the subject, so `link` refuses to remove it or to set another.

**Test.** `ownership::commands_give_a_user_no_second_account_or_subject`, in weir-controller.

**Cost.** An admin can no longer work around a wrong mapping of `externalId` with `link`. Existing links stay.
