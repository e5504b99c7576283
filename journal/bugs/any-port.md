# any-port: `NAME.weir` accepts every port

Status: fixed

Found by a model tester of real programs.

**How it showed.** curl fetched a file by passive FTP through SOCKS5. Its data connection named the passive port, reached the control port, and saved the server's banner as the file.

**Cause.** Only real names were resolved by port.

**Fix.** `NAME` and `NAME.weir` take the service's `port`, the ports of its `hosts`, and 0, which is no port. Any other is refused with the right one.

| Option | Why not |
|---|---|
| Only `port` | `ssh shell.weir` and `http://tickets.weir/` would fail for a service on 2222 or 8080. SOCKS5 and `%p` do not show whether the user named the port |
| Also 22, 80 and 443 for every service | A redirect from HTTP to HTTPS would reach the HTTP port again |
| **Also 22 and 80, for a service from port 1024 up** | Chosen. A lower port states the service's protocol, so another one means another protocol |

A program that really means port 22 or 80 of a service on a high port still reaches that service.

**Test.** `interfaces::names::every_interface_refuses_a_port_that_the_service_does_not_have`, and `destination::tests::service_name_accepts_only_the_ports_of_its_service` of weir-directory, which tries every port.
