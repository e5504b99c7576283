# identity-16: `sync --reinstate` issues a token to a linked technician

Status: fixed

Found by a model tester.

**How it showed.** The token's device kept working after the provider had disabled the user.

**Cause.** The plan treated a revoked account as absent, and so did not see its subject.

**Fix.** Such a technician is reinstated without a token, with the audit action `reinstate`.

**Test.** `ownership::revoked_technician_keeps_the_subject_until_an_admin_frees_it`, in weir-controller.
