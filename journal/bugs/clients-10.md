# clients-10: a domain's records are asked at the site of a shorter wildcard

Status: fixed

**Found by** a model tester. One site had `*.corp.example`, and another `*.leeds.corp.example`. `_ldap._tcp.leeds.corp.example` was asked at the first, which had no such zone. If it had the zone, it answered a user who was denied the second service.

**Cause.** `match_record_name` listed every match of the owner `leeds.corp.example`, with the short wildcard, before any match of the record's own name.

**Fix.** The order is that of all overlaps: the record's name, the owner's name, and then the wildcards from the longest.

**Cost.** A client of 0.3.0 still asks at the shorter wildcard's site, which works where that site's DNS delegates the zone. So that a connector's upgrade does not break this, it answers for any service that has the name, if the user may also use the most specific one. A new client needs a new connector for such a name, which the order of an upgrade gives.

**Tests.** `resolution::tests::record_query_goes_to_the_most_specific_entry` and `record_query_at_a_wider_service_needs_access_to_the_most_specific_one` of weir-directory.
