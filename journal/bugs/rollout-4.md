# rollout-4: the Recovery steps fail without `admin-credential`

Status: fixed

Found by a model tester.

**How it showed.** On a new disk, steps 4 and 6 failed with advice to run `init`.

**Cause.** Neither the steps nor the error named `add-admin --offline`.

**Fix.** Both do.

**Test.** That of [control-9](control-9.md).
