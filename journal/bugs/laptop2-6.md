# laptop2-6: systemd-resolved and the helper forward queries to each other

Status: fixed

Found by a model tester.

**How it showed.** With the stub in a regular `/etc/resolv.conf`, lookups took 5 to 10 s. The fix of laptop-6 introduced it.

**Cause.** systemd-resolved read the helper's lines as its global servers, and the helper forwarded to the stub.

**Fix.** In that layout the helper asks the servers that systemd-resolved would ask.

**Cost.** Those lookups skip its cache, LLMNR and mDNS.

**Test.** `resolved_that_reads_resolv_conf_gets_no_query_back` in `networks::tun::resolvers`.
