# laptop2-2: relays named NAME.weir.SEARCH_DOMAIN are denied

Status: fixed

Found by a model tester.

**How it showed.** With `search jorvik.example`, `relay-0.weir.jorvik.example` got NXDOMAIN. The fix of laptop-7 introduced it.

**Cause.** The helper denied every name that matches `*.weir` once a search domain is removed.

**Fix.** The client decides. It never denies a relay's name, and denies `NAME.weir.DOMAIN` only if that service exists or its directory may be outdated. Without a reachable server the helper answers REFUSED, since systemd-resolved caches SERVFAIL.

**Cost.** Such names wait while the client is stopped.

**Test.** `random_resolv_conf_gives_other_names_the_same_answers` in `networks::tun::resolvers`.
