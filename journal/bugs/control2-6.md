# control2-6: a replica of the previous release cannot read a new login session

Status: fixed

Found by a model tester of the fix.

**How it showed.** During a rolling upgrade, a laptop that had renewed at the upgraded replica could not renew at the other, and lost access.

**Cause.** The fix of [identity-18](identity-18.md) appended two flags to the sealed session, which that release decodes exactly. The cost was known, and wrongly accepted.

**Fix.** The flags are the high bits of the rotation count, which that release only increments and compares. Sessions are now read as a prefix, so a later release can append fields.

**Test.** `oidc::sessions::tests::session_passes_through_a_replica_of_the_previous_release`, in weir-controller.
