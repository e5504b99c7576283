# laptop-13: a new NAME.weir is denied during an outage

Status: fixed

Found by a model tester.

**How it showed.** A lookup during an outage of 3.5 s got NXDOMAIN for a service that existed.

**Cause.** A fetch of the directory that timed out counted as a denial.

**Fix.** It gives SERVFAIL.

**Cost.** An offline client reports a temporary failure for a mistyped name.

**Test.** `failed_lookup_of_a_service_reaches_no_other_server` in `networks::tun::resolvers`.
