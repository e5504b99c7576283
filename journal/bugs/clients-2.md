# clients-2: URI, HTTPS and PTR queries for a service reach the access network

Status: fixed

Found by a model tester.

**How it showed.** `kinit` asked the hotel for the URI record `_kerberos.corp.example`, and sent its request to the hotel's KDC. Chromium's `_8443._https` queries and reverse lookups of a subnet's addresses went there too.

**Cause.** A name with an underscore belonged to its host only for SRV and TXT, and only the pool's reverse zone was captured.

**Fix.** Such a name is the service's for every type. The subnets' reverse zones lead to the client, which denies an address that is routed to the device and leaves the others to the computer's servers.

**Cost.** A captured address has no name, even in the office.

**Test.** `no_record_of_a_service_and_no_reverse_name_of_a_captured_address_reaches_the_access_network` in `networks::tun::names`.

**A wrong first version** listed each reverse zone, which is rounded to /16 or /8, as a wildcard. A model tester showed that a VPN's reverse domain in it made the state `failed`, and that a stopped client held its other addresses' lookups. The zones now only route, and the subnets decide. The second version took no link's reverse domain for a conflict, so one that overlapped a subnet got its queries, as another model tester showed (`reverse_zone_lists_only_its_subnets_and_conflicts_only_over_them`).
