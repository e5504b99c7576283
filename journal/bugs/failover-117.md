# failover-117: a second name server that resolves an alias is not asked

Status: a limit of the system resolver

Found by a model tester of the fix for [data-67](data-67.md), which caused it.

**How it showed.** The first server returned an alias and refused its target, and the second resolved both. Every stream was refused, while cdf109b served them.

**Cause.** The first alias ended the lookup, as in glibc.

**Fix.** Later servers are asked again, and only their addresses count. Accepting those of a server without the alias caused [data-68](data-68.md).

**Test.** The case `second` of `networks::targets::alias_without_an_address_leads_to_no_other_search_domain`, which fails without the fix.

**Rerun.** The finder's script holds.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups), so the connector again fails here as every other program on its host does. The case `second` was removed.
