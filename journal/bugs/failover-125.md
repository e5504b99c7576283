# failover-125: a DNS failure hides a short name of a later source

Status: open

Found by a model tester of the clients and connectors.

**How it showed.** With `hosts: files dns myhostname` and a search domain, a connector refused every stream to a short name that only the last source has, while `getent` answered at once. Either the name server was stopped, as with cdf109b, or it had an alias of that name whose target failed, which is a regression of [data-65](data-65.md)'s fix.

**Cause.** After a DNS failure the system resolver is asked only for the absolute search name.

**Why it is open.** No fix was tried. Asking the system for the short name would let glibc continue to another search domain's host ([data-6](data-6.md)), and a later source's answer would replace the address that is kept through an outage. data-65 was the worse bug, so its fix stays.

**Test.** `networks::targets::known_issues::unresolvable_alias_hides_a_later_nss_source` expects the refusal.
