# overlapping-sites: one site's address entry cuts off another site's host

Status: fixed

Found by a model tester, who upgraded a connector of 0.3.0.

**How it showed.** One site listed 10.20.0.9 for a restricted host. Another site had its own host at that address, behind a listed name and a `target`. The upgrade reset their streams, and new ones were refused with `address_not_allowed`.

**Cause.** The fix of [exclusion-bypass](exclusion-bypass.md) applied the single addresses of every site. Since `apply` refuses an address that two sites list, a name or a target is the only way to reach the second host. A target in the connector's file was exempt, but it cannot serve a service with several hosts.

**Fix.** A listed name or a target is checked against the entries of its own site only. That also removes `has_local_target`, which a handover did not preserve.

**Cost.** Where sites are routed to each other, a listed name or a target can reach a host that another site restricts, as in 0.3.0. The directory cannot tell that from overlapping addresses. `allowed_networks` prevents the first, and nothing repaired the second.

**Tests.** In `networks::services`, `listed_name_and_target_do_not_reach_an_address_that_a_denied_service_lists` and `exclusion_of_a_single_address_resets_the_streams_of_listed_names_and_targets` move the denied service between the sites.
