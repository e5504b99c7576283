# identity-9: `sync` duplicates a renamed SCIM user

Status: fixed

Found by a model tester.

**How it showed.** A list with the new `userName` got a token for a second technician, which outlasted the deactivation.

**Cause.** `sync` knew SCIM's users only by their technicians' names.

**Fix.** `sync`, `invite`, `link` and logins resolve a name through `resolve_managed_name`. See [One owner for each field](../account-ownership.md).

**Test.** `ownership::commands_give_a_user_no_second_account_or_subject`, in weir-controller.
