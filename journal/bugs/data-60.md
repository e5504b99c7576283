# data-60: a removed address stays in use while the rest of the lookup fails

Status: fixed

A model tester of the clients and connectors gave the lead, and a model developer reproduced it. cdf109b has it too.

**How it showed.** After a hosts entry was removed on a machine with no name server or a silent one, all 84 to 90 streams of the next 45 s reached its address. So did those of a deleted DNS record, if the next search name was unanswered.

**Cause.** The previous answer served through any failed or slow lookup, even one that had already learned of the removal.

**Fix.** The lookup records the source of each answer: the hosts file or an absolute name. As soon as that source no longer has the name, it discards the cached answer. A shortage of descriptors or memory does not count as an empty hosts file.

**Failed attempts.** None.

**Test.** `removed_hosts_entry_ends_its_address_without_dns` and `deleted_record_ends_its_address_while_the_next_search_name_is_unanswered` of the network tests' `targets` fail without the fix.

**Rerun.** No stream reaches the removed address in the three cases. After a hosts entry is removed in front of a name server that takes 2.5 s, no stream is refused.

**Cost.** After such a removal, streams wait for the whole lookup, as at a connector's start.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
