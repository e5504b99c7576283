# reports-9: `weir login` cannot reach a provider whose name a wildcard covers

Status: fixed for the host that the login opens

Found by a model tester.

**How it showed.** The browser's connection was refused, and the login waited until the client was stopped.

**Cause.** The device captured the name, and the expired credential opened no stream.

**Fix.** While it waits, `weir login` holds a lock on the file `login-host`, which has the host that the controller has named. The client then leaves that name to the computer's own servers, if they know it. A permanent exemption was rejected, because the host's other ports may be services.

A connection to the provider's address and port within a service's subnet is [joined to a direct one](../tun-bypass.md) if its stream is refused. Withdrawing the route was rejected: it opens that host's other ports, and breaks a login that works through Weir.

**Cost.** A second host to which the provider redirects stays captured. Only the browser learns of it, and exempting every refused host during a login would send services' traffic to the access network.

**Test.** `provider_below_a_wildcard_is_captured_except_during_a_login` and `provider_within_a_subnet_is_reached_directly_only_at_its_port_and_during_a_login` in `networks::tun::bypass`. `known_issues::second_host_of_a_provider_is_not_captured_during_a_login` is expected to fail.

**A wrong first version** of that took an exclusive lock, so a second login waited silently for an abandoned one. A model tester found it (`second_login_does_not_wait_for_the_first`). It also joined every refused connection to that address, and the tester let a hotel's DNS name a service's address for the provider. The connection must now start with a TLS handshake for the provider's name.
