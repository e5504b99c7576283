# access-40: an unused token's groups reach a laptop that enrolled after the backup

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After a restoration and `skip-catch-up`, `invite --re-enroll --group it` gave the name's previous laptop the group `it` once the relays' directory was merged. A laptop that cdf109b had enrolled got it without a merge.

**Cause.** The database knew no credential for the name, so it recorded and published the token's groups as the name's.

**Fix.** The groups of such an invitation have their own edit version. In a merge they replace those of a token, and not those of a credential. For one `credential_lifetime` after a restoration, an invitation leaves the name's entry unchanged, and publishes a [mark](access-46.md). `sync` and `set-groups` still set the groups of both.

**Failed attempts.** Publishing every removal ended the access of a laptop that `sync` had exempted, before the token was used.

**Test.** `unused_token_gives_no_group_to_an_enrollment_that_is_merged_later` and `unused_token_gives_no_group_to_an_enrollment_that_left_no_trace` of weir-controller's `merge`, which fail without the fix. `cutoff::exempt_enrollment_follows_the_staff_list_and_not_an_unused_token` covers the exempted laptop.

**Rerun.** `token_groups_reach_previous_laptop.py` and `token_groups_reach_exempt_laptop.py` hold.

**Cost.** One more row of `edit_versions` for each invited name.
