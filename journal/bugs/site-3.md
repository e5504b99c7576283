# site-3: a target without a port replaces an entry's port

Status: fixed

**Found by** a model tester. With `port = 443`, an entry `erp.corp.example:8443` and `target = "10.20.1.15"`, a request for port 8443 reached port 443.

**Cause.** With a target, `Service::select_address` knew only the service's ports.

**Fix.** The port is the entry's, unless the target has its own.

**Test.** That of [site-2](site-2.md).

**Failed first.** With `hosts = ["erp.corp:8443", "erp.corp"]`, a request without a port then reached 8443, as a model tester showed. Such a request now prefers the entry with the service's port: `request_without_a_port_gets_the_default_port_in_any_order_of_entries`.
