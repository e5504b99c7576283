# failover-125: a DNS failure hides a short name of a later source

Status: fixed

Found by a model tester of the clients and connectors.

**How it showed.** With `hosts: files dns myhostname` and a search domain, a connector refused every stream to a short name that only the last source has, while `getent` answered at once. Either the name server was stopped, as with cdf109b, or it had an alias of that name whose target failed, which is a regression of [data-65](data-65.md)'s fix.

**Cause.** After a DNS failure the system resolver is asked only for the absolute search name.

**Fix.** The connector uses `getaddrinfo`'s answer for the short name, and guards against [data-6](data-6.md) in another way. See [the connector's lookups](../connector-targets.md#lookups).

**Test.** `networks::targets::dns_failure_hides_no_later_nss_source`, whose second half was an expected failure.
