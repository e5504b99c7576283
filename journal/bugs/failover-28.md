# failover-28: unanswered AAAA queries refuse the first stream

Status: fixed

Found by a model tester of the connector.

**How it showed.** The first stream was refused after 10 s, even with `no-aaaa`.

**Cause.** The lookup waited for both families, and ignored the option.

**Fix.** `no-aaaa` is honored. IPv4 addresses wait 0.5 s for IPv6 ones, and those 3 s for IPv4 ones. A later answer serves the next lookup.

**Failed attempts.** None.

**Test.** `targets::unanswered_ipv6_queries_refuse_no_stream` of the network tests. It fails with cdf109b.

**Rerun.** `connector/dns_changes.py mode=silent_aaaa options=no-aaaa` holds.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
