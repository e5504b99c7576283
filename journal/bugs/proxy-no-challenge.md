# proxy-no-challenge: an account with `@` never logs in to a proxy that names no scheme

Status: fixed for status 407, and for an upgraded installation until its password changes

Found by a model tester. The fix of [reports-6](reports-6.md) caused it.

**How it showed.** A proxy with only Basic answered a request without a password with 407 and no `Proxy-Authenticate`, or with 403. The client stayed offline, and version 0.3.0 connected.

**Cause.** A domain's account waits for the proxy to name Basic.

**Fix.** Status 407 without a scheme, for a request without credentials, counts as an offer of Basic.

Any other refusal counts if `proxy-logins` shows that 0.3.0 has logged in to that proxy with that password. It always sent it by Basic first, so this exposes nothing new. Later records have another key.

**Cost.** Otherwise status 403 does not count. A proxy with NTLM gives the same reply if it forbids a target before it asks for a login, and Basic would then expose the domain's password, which is the worse bug. The changelog has the step for such a proxy.

No probe separates the two. The tester's proxy answers 403 to everything but the right password, so also to a decoy login, an NTLM message and another target. So does a proxy with NTLM whose list of allowed hosts lacks Weir's.

**Test.** `domain_account_uses_basic_after_status_407_without_a_scheme_but_not_after_403`, `status_403_leads_to_basic_only_for_a_password_that_the_release_has_sent_to_that_proxy` and `login_of_this_release_does_not_count_as_one_by_basic` in weir-transport.

**A wrong first version** of the new key forgot the release's rejections, and a model tester saw four failed logins in 70 s. The first record now continues the old one (`rejections_that_the_release_has_recorded_still_withhold_the_password`).
