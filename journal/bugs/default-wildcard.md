# default-wildcard: one line of the topology opens every laptop's ports to web pages

Status: fixed

Found by a model tester on real processes.

**How it showed.** With `allowed_hosts = ["*"]`, `["*.com"]` or `["*example.com"]` in the topology's `[client]`, a forward served a browser's request with the `Host` and `Origin` of an outside domain, as after DNS rebinding. The docs promise that no mistake in that table opens a laptop's ports to others.

**Cause.** The table used the parser of a laptop's own file, in which `"*"` turns the check off.

**Fix.** In the topology, two labels must follow a wildcard. `apply` refuses any other pattern, and a client ignores it. So is a wildcard over IP addresses, such as `*.0.1`. That left `*.co.uk` and `*.github.io`, which `apply` now refuses by the Public Suffix List of the `psl` crate. Only the controller links it.

**Test.** `client_defaults::invalid_or_unsafe_default_is_refused_with_its_line` of weir-controller.

**Cost.** `*.corp` needs the laptop's own file. The list is that of the release. It does not show who owns a domain, so a wildcard above a listed suffix, such as `*.amazonaws.com`, passes as any foreign domain does.
