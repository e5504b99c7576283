# clients-14: with 130 to 256 listed names, the access network answers a name with its search domain

Status: fixed

Found by a model tester.

**How it showed.** With systemd-resolved and 200 services, `getent hosts` gave the hotel's address for 19 of 25 names.

**Cause.** A link has at most 256 domains, and those with a search domain were cut off.

**Fix.** They are reduced to common ancestors that fit, come before the optional parents, and always have 64 of the 256.

**Cost.** Names are routed by their ancestors from 193 on instead of 257.

**Test.** `every_name_with_every_search_domain_is_routed_within_the_limit` in weir-tun.
