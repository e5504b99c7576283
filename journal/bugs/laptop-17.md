# laptop-17: a client behind a Kerberos proxy stays offline if the KDC is a service

Status: fixed

Found by a model tester.

**How it showed.** In the office, the client needed a ticket to go online, and the KDC's name led to the device. It stayed offline for the test's 60 s.

**Cause.** The GSSAPI library opens its own sockets, which the dialer cannot keep out of the device.

**Fix.** A TCP connection to port 88 from the client's own process is joined to a direct connection instead of a stream. The name stays captured for every other program. Exempting the name during the login was rejected: any network that asks for Negotiate could then answer for that host's other services.

While the library runs, the `_kerberos` SRV records come from the computer's own servers, and a name that the site cannot confirm gets an address. A query does not show who sent it, so the reply has a TTL of 0 and only the hosts that the device captures: another program that gets it still connects through Weir.

**Cost.** The tester's stream resumed after 10.3 s. The library tries UDP first, which still leads to the site.

**Test.** `client_without_a_link_gets_its_proxy_ticket_from_a_kdc_that_is_a_service` and `client_without_a_link_finds_its_kdc_by_srv_records` in `networks::tun::bypass`.
