# device-token-merge: an unused token for one device gives its groups to an enrollment that a merge returns

Status: fixed

Found by a model that added `--device` cases to three merge tests, as a model reviewer had asked.

**How it showed.** After a restoration with `skip-catch-up`, the log lacked a technician's laptop. `invite --device tablet --group ops` was never used, yet the laptop had `ops` once a relay had returned its enrollment. The release before gave it no group.

**Cause.** A token for one device defers its groups only if the account has a device. An incomplete log was taken as proof that it has none.

**Fix.** While the log may lack entries, such a token always defers its groups. A revoked name that it reinstates loses the groups that the token omits at once, or voiding the token would return them ([identity-2](identity-2.md)).

**Wrong guess.** Withdrawing the omitted groups of every name at once took a working laptop's access away for a token that nobody had used.

**Tests.** In weir-controller's `merge`: `unused_token_for_one_device_gives_no_group_to_an_enrollment_that_is_merged_later`, `invitation_in_a_database_that_started_empty_sets_the_groups_of_the_credential` and `token_for_one_device_withdraws_the_groups_of_a_reinstated_name_after_a_restoration`.
