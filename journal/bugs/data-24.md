# data-24: a short target name resolves in the host name's domain first

Status: fixed

Found by a model tester of the clients and connectors.

**How it showed.** With the host name `connector.public.test` and `search site.test`, every stream to `tickets` reached `tickets.public.test`.

**Cause.** hickory tries the local domain before the search list.

**Fix.** The search of [data-6](data-6.md) uses the local domain only without a list.

**Failed attempts.** None.

**Test.** `targets::target_has_the_address_that_the_system_resolver_would_give` of the network tests. It fails with cdf109b.

**Rerun.** The tester's `dns_server_order.py mode=search` holds.

**Cost.** None.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
