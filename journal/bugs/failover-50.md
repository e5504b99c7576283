# failover-50: a stopped first name server refuses streams

Status: fixed

Found by a model tester of the fixes.

**How it showed.** Each search name cost 5 s, so the first streams timed out.

**Cause.** The fix of [data-21](data-21.md) started at the first server for each name.

**Fix.** A search drops a silent server once a later one has replied. [data-39](data-39.md) replaced that with overlapping lookups.

**Failed attempts.** Listing each server once for each attempt made a SERVFAIL lead to the silent one again.

**Test.** `targets::search_passes_a_stopped_server_once_and_names_that_never_resolve` of the network tests.

**Rerun.** `mode=closed` and `mode=silent` of the tester's `dns_cases.py` hold, with a first open of 4.8 s.

**Cost.** A closed port still costs one timeout, where glibc sees the ICMP error.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
