# failover-91: with an NSS source before DNS, unanswered AAAA queries refuse streams

Status: fixed

Found by a model tester of the fixes. The fix of [data-58](data-58.md) caused it.

**How it showed.** With `hosts: files nis dns`, the first two streams timed out, and a record with a TTL of 2 s moved after 20 s.

**Cause.** To learn the earlier source's answer, each lookup waited for the system resolver, which went on to DNS and its timeouts.

**Fix.** `getent -s` asks only the earlier sources. If one has the name, the system resolver takes the lookup, as for the hosts file. Otherwise the connector's own DNS lookup applies.

**Failed attempts.** None.

**Test.** `targets::earlier_nss_source_overrides_dns_and_adds_no_dns_timeout` of the network tests, with a mock NSS module. It fails without the fix.

**Rerun.** `dns_earlier_source.py`: the first stream opens in 0.5 s, and the record moves after 2.6 s.

**Cost.** With such a source, each lookup starts a `getent` process. Without that program, DNS precedes the source, as in cdf109b.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
