# failover-116: an alias without addresses hides the sources after DNS

Status: fixed

Found by a model tester of the fix for [data-65](data-65.md), which caused it.

**How it showed.** With `hosts: files dns myhostname`, a connector refused every stream to a target that `getent` resolved through the last source.

**Cause.** The alias gave an empty answer, so the system resolver was not asked.

**Fix.** It ends the search as a denial, after which the system resolver is asked.

**Test.** `networks::targets::alias_without_an_address_hides_no_later_nss_source`, which fails without the fix.

**Rerun.** The finder's script holds, and so do those of data-65 and data-67.

**Cost.** One more lookup for such a target.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
