# failover-82: a connector never resolves a short target with an underscore

Status: fixed

Found by a model tester of the clients and connectors. cdf109b resolves it.

**How it showed.** If the target or a search domain had an underscore, as in `file_server`, every stream was refused as a timeout although `getent` resolved the name.

**Cause.** Each search name went to the DNS library as a string, whose conversion refuses an underscore. That error counted as silence, which ends the search.

**Fix.** The name is parsed with the rules that also build the search list. A target that they refuse goes to the system resolver.

**Failed attempts.** None.

**Test.** `targets::search_passes_names_with_an_underscore` of the network tests, which fails without the fix.

**Rerun.** `dns_underscore.py`: 4 of 4 targets are reached.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
