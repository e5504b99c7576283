# laptop-6: with systemd-resolved, a DHCP search domain takes the names below a wildcard

Status: fixed where the helper has its query filter, and elsewhere for programs that read `resolv.conf`

Found by a model tester.

**How it showed.** With `*.plant.example` and the search domain `york.plant.example`, 10 of 10 connections reached the access network's host.

**Cause.** systemd-resolved prefers the longer domain, and races equal ones.

**Fix.** While another link has such a domain, the helper also puts its servers into resolv.conf, before the stub.

The device's link also gets that domain, and [a filter](../tun-query-filter.md) refuses the other link's queries, so systemd-resolved takes the device's answer.

**Cost.** Without the filter, programs that ask systemd-resolved directly are still exposed. If nsswitch.conf makes all programs do so, the state is then `failed`.

**Test.** `domains_of_other_links_take_no_service_and_keep_their_own_names` in `networks::tun::resolvers`.

`program_that_asks_systemd_resolved_itself_gets_the_device_despite_a_closer_domain` in `networks::tun::query_filter` covers the filter. The test of that name in `resolvers::known_issues` has a name server on loopback, so no filter, and is expected to fail.
