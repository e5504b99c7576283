# data-61: a lame or refusing name server leads to another host

Status: fixed

A model tester of the clients and connectors gave the lead, and a model developer reproduced it. cdf109b has it too.

**How it showed.** When a server began to send empty replies or referrals without authority or recursion, a running connector dialed the next search domain's host or dropped its address. It never asked a second server that had the name. After REFUSED, NOTIMP or FORMERR, a starting connector dialed the next domain's host, where `getent` gave another or none.

**Cause.** The DNS library reports a lame reply as a denial, and omits its flags. The search treated every error like SERVFAIL, the only one that glibc passes.

**Fix.** Queries use the library's connections and not its resolver, which also replaces the separate path of [data-55](data-55.md). A lame reply is a server's error. After a search domain's error other than SERVFAIL, only the name as given and the name of the previous answer count.

**Failed attempts.** None.

**Test.** `lame_reply_leads_to_the_next_server_and_drops_no_address` and `refused_search_domain_leads_to_no_other_domain_and_drops_no_address` of the network tests' `targets` fail without the fix. `truncated_reply_is_repeated_over_tcp_and_its_aliases_are_followed` covers what the library's resolver did.

**Rerun.** None of 42 outage cases changes an address, where 15 did. Of 55 first lookups, 4 differ from `getent`: the connector follows an alias that came without addresses, and asks the second server after FORMERR or a referral with glue. With `use-vc`, 12 more differ, because over TCP glibc takes the first server's error or lame reply as final.

**Cost.** A short target no longer resolves at a connector's start if the servers refuse an earlier search domain, as with glibc. With `use-vc`, each query has its own connection.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
