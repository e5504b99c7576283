# access-37: nodes accept a key that only `network-key` shows as retired

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** An old disk lost a retirement that no relay had saved. `status` showed the key as retired, and nodes accepted it until the next directory.

**Cause.** The controller signed at once for a rotation that only its key file had, but not for a retirement.

**Fix.** It signs for both.

**Failed attempts.** None.

**Test.** `recovery::retirement_that_only_the_key_file_has_reaches_the_nodes` of weir-controller, which fails without the fix.

**Rerun.** It was a lead without a script; the test reproduces it on a real controller.

**Cost.** None.
