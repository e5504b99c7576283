# control-5: device tokens outlive `invite`, and return withdrawn groups

Status: fixed

Found by a model tester.

**How it showed.** After a reinstatement with `--group field`, `revoke --device default` and `invite` gave the groups from before the revocation. An older tablet token returned `it` to all devices, and still enrolled after `invite --re-enroll`.

**Cause.** The groups of `invite` were stored only in the token, and a token voided only those with the same `--device`.

**Fix.** `invite --group` sets the account's groups, and a token voids the earlier ones for every device that it replaces. See [One owner for each field](../account-ownership.md).

**Test.** `devices::groups_of_an_invitation_outlast_its_token`, `devices::token_voids_the_earlier_ones_for_the_devices_that_it_replaces`, `entry::tests::groups_of_an_earlier_releases_tokens_are_converted_once` and `writers_model::access_follows_the_owner_of_each_field`, in weir-controller.

**Cost.** `invite --re-enroll --group` also changes the groups of the credential that it will replace. An account's record has one more byte.
