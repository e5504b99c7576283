# identity-26: a graceful restart during a renewal ends the login

Status: fixed

Found by a model tester.

**How it showed.** The provider had rotated the refresh token, and every later renewal got `invalid_grant`.

**Cause.** The controller stopped without waiting for the task that saves the new token.

**Fix.** It waits for the refreshes in progress, and starts no other. A kill at that moment still loses the token, which only the provider's answer has.

**Test.** `login::login_outlasts_a_restart_during_its_renewal`, in weir-controller.

**Cost.** A stop can take 20 s longer while the provider hangs.
