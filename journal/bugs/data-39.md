# data-39: three DNS cases lead to a wrong or deleted host

Status: fixed

Found by a model tester of the fixes.

**How it showed.** A server that was silent for one search name was not asked for the next. An AAAA reply that took 3.5 s led to the next search domain. A deleted record kept its address while another search name got SERVFAIL.

**Cause.** The fixes of [failover-49](failover-49.md) and [failover-50](failover-50.md) saved time by giving up early, and reported a skipped name's failure as an outage.

**Fix.** Every search name gets every server and the whole timeout. The lookups start 25 ms apart, so their timeouts overlap, and their results count in order. A skipped name counts as denied.

**Failed attempts.** None.

**Test.** `targets::each_search_name_gets_every_server_and_a_denial_ends_the_old_address` and `targets::slow_ipv6_answer_leads_to_no_other_search_domain` of the network tests. Both fail without the fix.

**Rerun.** The three modes of the tester's `dns_search_cases.py` hold, and so do the scripts of the earlier DNS fixes.

**Cost.** Later search names are also queried if the first answer takes over 25 ms.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
