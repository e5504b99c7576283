# control-11: a merge keeps revoked tokens

Status: fixed

Found by a model tester.

**How it showed.** The token of a connector that was revoked by name enrolled after the merge. A device kept its access although the other branch had revoked its token.

**Cause.** The rule for unknown names covered only technicians, and a device was never compared with its token.

**Fix.** That rule covers every kind. A device ends if an admin of the other branch removed its token before its use, or with nothing in its place.

**Test.** The two `inference::merge_ends_*` tests.
