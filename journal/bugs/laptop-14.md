# laptop-14: the access network's page may post to services under a relay's name

Status: fixed

Found by a model tester.

**How it showed.** With a wildcard over the relays' names, a page at such a name sent a POST to a service.

**Cause.** The device never captures those names, and the check of pages trusted every name that a service covers.

**Fix.** The check gets the set of names that DNS leaves out.

**Cost.** None.

**Test.** `page_under_a_name_that_is_not_captured_is_foreign` in `networks::tun::bypass`.
