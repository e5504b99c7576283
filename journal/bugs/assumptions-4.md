# assumptions-4: a strict provider refuses a client with `client_secret`

Status: fixed

Found by a model tester.

**How it showed.** A mock that answers as Okta is reported to refused both flows. Okta itself was not run.

**Cause.** A token request had `client_id` in its form beside Basic authentication.

**Fix.** It has only one of them. The request that starts the device flow is unchanged.

**Test.** `login::client_with_a_secret_is_identified_once`, in weir-controller.
