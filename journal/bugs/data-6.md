# data-6: a DNS outage leads to another host

Status: fixed

Found by a model tester of the connector.

**How it showed.** With a search domain and one unanswered zone, 127 of 205 streams reached another host. Without another match the cached address was dropped.

**Cause.** hickory tries the next search name after any error, and returns the last error. It also returned one family alone if the other's query failed.

**Fix.** The connector walks the search list itself with absolute names, and goes on only after a denial. A family whose query fails keeps its last answer. After a failure, the system resolver is asked only for the absolute name, since glibc also searches on after SERVFAIL.

**Failed attempts.** None.

**Test.** `targets::failed_queries_lead_to_no_other_search_domain_and_drop_no_address` of the network tests. It fails with cdf109b.

**Rerun.** The four cases of `connector/dns_outage.py` hold.

**Cost.** A name in a later search domain does not resolve for the first time while an earlier domain fails.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
