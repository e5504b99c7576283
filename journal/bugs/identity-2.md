# identity-2: the help desk's `revoke --device` and `invite` change groups

Status: fixed

Found by a model tester.

**How it showed.** The two commands returned a leaver's former groups, dropped a joiner's, or applied those of an expired or void token.

**Cause.** An account's groups were those of its newest token while it had no device, so removing a token or the last device switched them.

**Fix.** That of [control-5](control-5.md). A token for one device of an enrolled technician still has groups, and nothing but its use reads them.

**Test.** `devices::groups_of_an_invitation_outlast_its_token` and `writers_model::access_follows_the_owner_of_each_field`, in weir-controller.
