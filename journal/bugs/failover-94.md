# failover-94: rewriting the hosts file refuses streams for 5 s if DNS is silent

Status: fixed

Found by a model tester of the lookup fixes. The fix of [data-60](data-60.md) caused it.

**How it showed.** The file was empty for 0.1 s, 30 times. 89 of 391 streams that started while it was complete timed out.

**Cause.** A lookup that read the empty file discarded the address and waited for DNS, and later streams shared that lookup.

**Fix.** After an entry's removal, the lookup reads the file again every 0.25 s until DNS has answered.

**Failed attempts.** None.

**Test.** `targets::hosts_entry_that_returns_ends_the_wait_for_dns` of the network tests, which fails without the fix.

**Rerun.** The tester's `dns_hosts_rewrite.py` serves 409 of 409 streams.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
