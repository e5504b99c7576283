# identity-1: a login ignores the groups of an invitation

Status: fixed

Found by a model tester.

**How it showed.** A leaver who returned by `invite --re-enroll --group field`, and ran `weir login`, got the former group `it`. A joiner got none.

**Cause.** The groups were only in the token, which a login does not use.

**Fix.** That of [control-5](control-5.md).

**Test.** `writers_model::access_follows_the_owner_of_each_field`, in weir-controller.
