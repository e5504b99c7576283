# laptop-6: with systemd-resolved, a DHCP search domain takes the names below a wildcard

Status: fixed for programs that read `resolv.conf`

Found by a model tester.

**How it showed.** With `*.plant.example` and the search domain `york.plant.example`, 10 of 10 connections reached the access network's host.

**Cause.** systemd-resolved prefers the longer domain, and races equal ones.

**Fix.** While another link has such a domain, the helper also puts its servers into resolv.conf, before the stub.

**Cost.** Programs that ask systemd-resolved directly are still exposed. If nsswitch.conf makes all programs do so, the state is `failed`.

**Test.** `domains_of_other_links_take_no_service_and_keep_their_own_names` in `networks::tun::resolvers`.

`known_issues::program_that_asks_systemd_resolved_itself_gets_the_device_despite_a_closer_domain` is expected to fail. A filter on the other links' queries closed that gap, but [broke ordinary lookups](../tun-query-filter.md#with-systemd-resolved) and was withdrawn for systemd-resolved.
