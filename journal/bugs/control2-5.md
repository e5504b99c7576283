# control2-5: `sync` invites a renamed user whom SCIM has removed

Status: fixed

Found by a model tester of the fix.

**How it showed.** A list still had the user's new `userName` after the deletion. That row became a joiner, with a token.

**Cause.** The fix of [identity-9](identity-9.md) knew a `userName` only while the user had it.

**Fix.** The snapshot derives the former names from the log. `sync` skips such a row while SCIM manages the account, and treats it as revoked afterwards. `invite --csv` skips the revoked row too, which a second tester found missing. `invite NAME` can still give the name to another person.

**Test.** `ownership::list_with_a_former_user_name_invites_nobody`, in weir-controller.
