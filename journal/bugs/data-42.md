# data-42: an unanswered AAAA query leads to the next search domain

Status: fixed

Found by a model tester of the fixes.

**How it showed.** After 6 s of dropped AAAA queries, the streams of an IPv6-only target reached another host.

**Cause.** A name without an A record ended the walk of the servers, so its AAAA query was not repeated.

**Fix.** A name is denied only if it does not exist or both families have no record. Otherwise every server and attempt is used.

**Failed attempts.** None.

**Test.** `targets::unanswered_query_of_an_ipv6_only_target_is_repeated` of the network tests. It fails without the fix.

**Rerun.** The tester's `failed_aaaa_query.py mode=outage` holds.

**Cost.** If a server drops every AAAA query and an earlier search name exists without an address, the first lookup takes 10 s. The first open took 9.8 s in one run, so it can time out.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
