# data-55: a special-use search domain leads to a wrong or deleted host

Status: fixed

Found by a model tester of the clients and connectors. The fix of [data-51](data-51.md) caused it.

**How it showed.** With `domain.invalid` last in the search list, 10 of 10 streams reached the next domain's host after SERVFAIL, or a deleted name's address.

**Cause.** If any search name was under `localhost`, `invalid` or `onion`, the system resolver took the whole lookup, with the faults of [data-6](data-6.md) and [data-39](data-39.md).

**Fix.** Such a name is sent to the name server, past the library's built-in answers, and the search treats its result like any other. Only a target that is itself under `localhost` goes to the system resolver.

**Failed attempts.** None.

**Test.** `targets::special_use_search_domain_keeps_an_address_through_a_failure_and_until_a_denial` of the network tests, which fails without the fix.

**Rerun.** `dns_special_search_domain.py` holds, also with `fault=deleted` and `domain=localhost`.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
