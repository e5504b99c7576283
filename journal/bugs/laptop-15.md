# laptop-15: when DNS fails, relays' names get synthetic addresses

Status: fixed

Found by a model tester.

**How it showed.** With a search domain below a wildcard and no working DNS, a stream did not resume in 60 s.

**Cause.** The relay's name with the search domain matched the wildcard, and that answer replaced the last good one.

**Fix.** Such a name is denied, and the dialer discards synthetic addresses. After a failed lookup it also returns to the address at which the peer last authenticated itself, which a portal's answer used to replace.

**Cost.** None.

**Test.** `address_from_a_captive_portal_is_captured_again_on_the_next_network` in `networks::tun::bypass`, and `answer_of_a_captive_portal_does_not_outlast_a_dns_failure` in `weir-transport`.
