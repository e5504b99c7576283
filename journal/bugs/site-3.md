# site-3: a target without a port replaces an entry's port

Status: fixed

**Found by** a model tester. With `port = 443`, an entry `erp.corp.example:8443` and `target = "10.20.1.15"`, a request for port 8443 reached port 443.

**Cause.** With a target, `Service::select_address` knew only the service's ports.

**Fix.** The port is the entry's, unless the target has its own.

**Test.** That of [site-2](site-2.md).
