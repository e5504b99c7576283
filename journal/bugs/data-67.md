# data-67: a second name server overrides an alias that does not resolve

Status: fixed

Found by a model tester of the fix for [data-65](data-65.md).

**How it showed.** The first server returned an alias whose target failed, and the second, with another view, denied the name. Streams reached the next search domain's host. cdf109b does the same.

**Cause.** After that failure the next server was asked, and its result replaced the alias.

**Fix.** Once a server has returned an alias, only a later server's addresses replace that result.

**Failed attempts.** Asking no later server caused [failover-117](failover-117.md).

**Test.** `networks::targets::alias_without_an_address_leads_to_no_other_search_domain` has such a second server, and fails without the fix.

**Rerun.** All 30 cases of the finder's script hold, of which 6 failed, and so does its case with dnsmasq.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
