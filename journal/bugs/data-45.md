# data-45: without a `nameserver` line, a connector dials a wrong or deleted host

Status: fixed

Found by a model tester of clients.

**How it showed.** After SERVFAIL, 10 of 10 streams reached the next search domain's host. A deleted name kept its address.

**Cause.** The DNS library rejects such a resolv.conf, so the lookup fell back to the system resolver, which has the faults of [data-6](data-6.md) and [data-39](data-39.md).

**Fix.** The servers and options come from the configuration that the lookup has already parsed, and the server defaults to localhost, as in resolv.conf(5).

**Failed attempts.** None.

**Test.** `targets::name_server_defaults_to_localhost` of the network tests fails without the fix.

**Rerun.** The tester's `dns_irregular_config.py` holds, also with `fault=deleted`.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
