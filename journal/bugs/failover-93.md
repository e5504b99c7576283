# failover-93: an outage of both NIS and DNS drops a target's address

Status: fixed

Found by a model tester of the lookup fixes. Those of [data-60](data-60.md) and [failover-91](failover-91.md) together caused it.

**How it showed.** While an NSS source before DNS was unavailable and DNS was silent, every stream timed out.

**Cause.** `getent` has one exit status for a removed name and an unavailable source, and the connector took it for a removal.

**Fix.** Only a removal from the hosts file or from DNS discards an address before the lookup has ended.

**Failed attempts.** None.

**Test.** `targets::address_outlasts_an_outage_of_both_its_nss_source_and_dns` of the network tests, which fails without the fix.

**Rerun.** The three modes of the tester's `dns_source_outage.py` serve all 230 streams.

**Cost.** A name that is removed from such a source during a DNS outage keeps its address until DNS returns.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
