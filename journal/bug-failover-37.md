# failover-37: a dead relay's status hides that a site is offline

Status: partly fixed

**Found by** a model tester of core. Streams timed out after 30 s instead of being refused after 2 s.

**Cause.** The status still listed the connector, and `RelayUnreachable` was never final.

**Fix.** It counts as a missing connector once entries in two regions, or three in the only region, reach none of the site's last relays ([failover-36](bug-failover-36.md)).

**Test.** The simulator's `routing::the_status_of_a_dead_relay_does_not_hide_that_a_site_is_offline` fails without the fix.

**Rerun.** The tester's `dead_relay_status.py` holds: SOCKS5 code 3 after 2.7 to 3.0 s.

**Cost.** That of failover-36.

**Still open.** A second model tester killed a whole region and the site's connector. At an RTT of 600 ms the refusal takes up to 28 s, and 1 of 18 streams times out (`open_cases.py case=offline relays=9 regions=3 dead=3 rtt=0.6`). Making the agreement final without four further failed builds did not change that, and the cause is not isolated. `routing::known_issues` has a slow refusal as an expected failure.
