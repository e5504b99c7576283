# exclusion-bypass: a listed name or a target reaches an excluded address

Status: fixed within a site

Found by a model reading the code.

**How it showed.** A narrow service lists an address that a technician may not use. Another service that the technician may use has a name in `hosts`, or a `target`, that leads to the same address and port. The stream was admitted.

**Cause.** The connector applied the policy only to the address of a name that matches nothing but a wildcard.

**Fix.** Every dialed address is checked, at the connect and at each new directory. The rule is that of all overlaps: the most specific entry wins. A listed name or a target is one host, so it wins over a subnet, as the released manual promises. It ties with a single address of its site, and there the denial wins. `ExclusionScope` holds both cases.

| Option | Verdict |
|---|---|
| Check listed names against subnets too | It would cut off the documented way to open one host of a restricted subnet |
| A key that marks a name as an exception | A new field in a signed record, and the same step for every operator who has such a name |
| Check the services of every site | Tried, since sites can be routed to each other. It [cut off sites with overlapping addresses](overlapping-sites.md) |
| Refuse the topology in `apply` | Only the site can resolve a name, and a stored topology would stay open |

**Cost.** A virtual host that shares the listed address and port of a restricted one is now refused. Its users could always send the other's `Host` header. CHANGELOG.md has the step. Each open and each stream of a sweep costs one more hash lookup.

**Tests.** In `networks::services`, `listed_name_and_target_do_not_reach_an_address_that_a_denied_service_lists` and `exclusion_of_a_single_address_resets_the_streams_of_listed_names_and_targets`.
