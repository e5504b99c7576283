# failover-67: a connector never resolves a target that the system resolves

Status: fixed

Found by a model tester of the clients.

**How it showed.** Every stream was refused with "no DNS server answers" if the name server was link-local, if `use-vc` was set and UDP unanswered, or if resolv.conf had no server and another source had the name. The fix of [data-45](data-45.md) caused the last case.

**Cause.** The lookup dropped a server's scope and ignored `use-vc`. It took a closed port of the default server for a timeout, and never asked the system after one.

**Fix.** Queries go through the server's interface, and over TCP with `use-vc`. If the default server's port is closed, the system resolver takes the lookup. After a timeout it gets the absolute name that failed, and not the short one, which could lead to the next search domain's host.

**Failed attempts.** None.

**Test.** `link_local_name_server_is_asked_through_its_interface`, `option_use_vc_makes_queries_use_tcp` and `absent_default_name_server_causes_no_timeout` of the network tests' `targets` fail without the fix.

**Rerun.** `dns_system_sources.py` holds in all three modes.

**Cost.** Without a `nameserver` line, each lookup sends one more query to localhost. During a DNS outage, a lookup's thread also waits for the system's timeouts.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
