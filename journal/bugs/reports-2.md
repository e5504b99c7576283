# reports-2: a service's name leads to a foreign host if another route covers the pool

Status: fixed

Found by a model tester.

**How it showed.** With a route for 198.19.0.0/16 on the access link, or a VPN's rule, a foreign host got a request and its cookie while the state was `active`.

**Cause.** The device's routes were in the main table with a high metric.

**Fix.** They are in the table `local`, which precedes every rule. A name whose address must stay on another link, such as a name server's, does not resolve.

**Cost.** Other hosts of an access network inside the pool are unreachable while the device exists.

**Test.** `no_route_or_rule_takes_the_pool_and_no_name_gets_a_name_servers_address` in `networks::tun::routes`.
