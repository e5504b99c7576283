# clients-6: a slow link makes an existing name have no address

Status: fixed

Found by a model tester.

**How it showed.** With a wildcard over the search domain, a first lookup at an RTT of 700 ms, or in an outage of 4.5 s, gave the permanent `EAI_NODATA`.

**Cause.** The query for A failed after 4 s, and that for AAAA had no records at once. glibc takes that pair as final.

**Fix.** Both types have the same checks and fail alike, so glibc repeats them, and in the end reports a temporary failure.

**Cost.** Two queries to the site for such a name's first lookup. While the site is silent, the search goes on after 8 s instead of 4.

**Test.** `name_that_its_site_cannot_confirm_fails_for_both_address_families` in `networks::tun::names`.
