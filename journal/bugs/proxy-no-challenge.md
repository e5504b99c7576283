# proxy-no-challenge: an account with `@` never logs in to a proxy that names no scheme

Status: fixed for status 407

Found by a model tester. The fix of [reports-6](reports-6.md) caused it.

**How it showed.** A proxy with only Basic answered a request without a password with 407 and no `Proxy-Authenticate`, or with 403. The client stayed offline, and version 0.3.0 connected.

**Cause.** A domain's account waits for the proxy to name Basic.

**Fix.** Status 407 without a scheme, for a request without credentials, counts as an offer of Basic.

**Cost.** Status 403 does not count. A proxy with NTLM gives the same reply if it forbids a target before it asks for a login, and Basic would then expose the domain's password, which is the worse bug. The changelog has the step for such a proxy.

**Test.** `domain_account_uses_basic_after_status_407_without_a_scheme_but_not_after_403` in weir-transport.
