# failover-49: a target that resolved before never resolves

Status: fixed

Found by a model tester of the fixes.

**How it showed.** A server that answers SERVFAIL outside its zones, or drops AAAA queries, ended every search at its first name.

**Cause.** The fix of [data-6](data-6.md) stopped at any failure.

**Fix.** A server's error ends the search only for a name that has had an address. An unanswered A query always ends it. So a connector that starts during an outage resolves as glibc does, and a running one keeps its address.

**Failed attempts.** None.

**Test.** `targets::search_passes_a_stopped_server_once_and_names_that_never_resolve` of the network tests.

**Rerun.** `mode=servfail` and `mode=nodata` of the tester's `dns_cases.py` hold.

**Cost.** Each earlier search name without an A record waited up to 3 s for an unanswered AAAA query. [data-39](data-39.md) replaced that limit.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
