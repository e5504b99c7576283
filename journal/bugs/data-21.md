# data-21: a connector dials another host than the system resolver names

Status: fixed

Found by a model tester of the clients and connectors.

**How it showed.** With a fallback name server that had the zone's public view, 27 of 71 streams reached the public host. A Latin-1 byte in `/etc/hosts` made DNS override that file.

**Cause.** hickory races the name servers, and fails to read a hosts file that is not UTF-8.

**Fix.** Servers are asked one after the other, with the `timeout` and `attempts` of resolv.conf. The hosts file is decoded lossily.

**Failed attempts.** None.

**Test.** `targets::target_has_the_address_that_the_system_resolver_would_give` of the network tests. It fails with cdf109b.

**Rerun.** Both modes of the tester's `dns_server_order.py` hold.

**Cost.** A silent first server delays a first lookup by its timeout, as with the system resolver.

**Later.** `getaddrinfo` [replaced this code](../connector-targets.md#lookups).
