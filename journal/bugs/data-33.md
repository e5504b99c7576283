# data-33: a fallback name server's AAAA record leads to another host

Status: fixed

Found by a model tester of the fixes.

**How it showed.** While the target was down, 51 of 66 streams reached the public host.

**Cause.** Each family walked the servers by itself.

**Fix.** Both families are asked of one server, and its addresses or denial end the walk.

**Failed attempts.** None.

**Test.** `targets::search_passes_a_stopped_server_once_and_names_that_never_resolve` of the network tests.

**Rerun.** The tester's `dns_cases.py mode=fallback` holds.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
