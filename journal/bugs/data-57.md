# data-57: in a DNS outage, a hosts entry and SIGHUP do not move a target for 39 s

Status: fixed

Found by a model tester of the clients and connectors. cdf109b takes 14 s.

**How it showed.** 77 streams reached the previous host after `services_reloaded`.

**Cause.** A reload expired the answers, but kept a lookup in progress, which had read the earlier files. No other started until its timeouts had passed.

**Fix.** A reload also abandons the lookups in progress. Their answers go only to the callers that already wait, so a late one cannot replace a newer one.

**Failed attempts.** None.

**Test.** `dialer::tests::lookup_from_before_an_expiry_neither_delays_nor_replaces_the_next_answer` of weir-transport, which fails without the fix.

**Rerun.** `dns_reload_during_outage.py`: no stream reaches the previous host.

**Cost.** After a reload in a DNS outage, streams wait up to 1 s for the new lookup.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
