# reports-9: `weir login` cannot reach a provider whose name a wildcard covers

Status: fixed for the host that the login opens

Found by a model tester.

**How it showed.** The browser's connection was refused, and the login waited until the client was stopped.

**Cause.** The device captured the name, and the expired credential opened no stream.

**Fix.** While it waits, `weir login` holds a lock on the file `login-host`, which has the host that the controller has named. The client then leaves that name to the computer's own servers, if they know it. A permanent exemption was rejected, because the host's other ports may be services.

**Cost.** A second host to which the provider redirects stays captured, and so does an address within a service's subnet.

**Test.** `provider_below_a_wildcard_is_captured_except_during_a_login` in `networks::tun::bypass`. `known_issues::provider_within_a_subnet_is_not_captured_during_a_login` is expected to fail.
