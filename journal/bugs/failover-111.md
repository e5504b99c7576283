# failover-111: a truncated DNS response leaves its TCP query too little time

Status: fixed

Found by a model developer, from the lead of a model tester of the DNS fixes.

**How it showed.** With 2.7 s each over UDP and TCP, a new connector's first two streams timed out, while `getent` succeeded.

**Cause.** Both queries shared one `timeout` of resolv.conf.

**Fix.** Each has its own. glibc has none for TCP, so a server that takes longer there is still left to the system resolver.

**Test.** `networks::targets::query_over_tcp_has_its_own_timeout_after_a_truncated_reply`, which fails without the fix.

**Rerun.** In the script of [data-65](data-65.md), that case refuses no stream.

**Cost.** The next server is asked up to one `timeout` later.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
