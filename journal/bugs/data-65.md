# data-65: an alias without addresses leads to another host

Status: fixed

Found by a model developer, from the lead of a model tester of the DNS fixes.

**How it showed.** A target was an alias in the first search domain, and the alias's own target had no address. Every stream reached the host of that name in the next domain, while `getent` found none. cdf109b does the same, and 05f4764 does not.

**Cause.** The result for the alias's target counted as that of the search name. glibc ends the search at any NOERROR response that has an answer.

**Fix.** Such an alias ends the search. A denial of its target discards the known address, and a failure keeps it. NXDOMAIN in the first response continues the search, as in glibc.

**Failed attempts.** A first version also ended the search at NXDOMAIN with an alias, and reported an alias loop as a timeout.

**Test.** `networks::targets::alias_without_an_address_leads_to_no_other_search_domain`, which fails without the fix.

**Rerun.** A script compares a connector with `getent` for 15 kinds of response. 7 failed on a new connector and 3 on a running one, counting [failover-111](failover-111.md), and none does now.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
