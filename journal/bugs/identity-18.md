# identity-18: a renewal without an ID token clears the groups

Status: fixed

Found by a model tester.

**How it showed.** With a provider that has groups only in ID tokens, the first renewal cut the streams.

**Cause.** Providers omit an empty claim, so any absent one was read as empty.

**Fix.** The login records whether UserInfo has the groups, and whether the ID token has the user's name. An absent claim is empty only in a source that would have had it.

**Test.** `login::absent_claim_removes_groups_only_in_a_source_that_had_them` and `oidc::sessions::tests::session_passes_through_a_replica_of_the_previous_release`, in weir-controller.

**Cost.** A login asks UserInfo once more. With such a provider, groups change only at a login.
