# failover-37: a dead relay's status hides that a site is offline

Status: partly fixed

**Found by** a model tester of core. Streams timed out after 30 s instead of being refused after 2 s.

**Cause.** The status still listed the connector, and `RelayUnreachable` was never final.

**Fix.** It counts as a missing connector once entries in two regions, or three in the only region, reach none of the site's last relays ([failover-36](failover-36.md)).

**Test.** The simulator's `routing::the_status_of_a_dead_relay_does_not_hide_that_a_site_is_offline` fails without the fix.

**Rerun.** The tester's `dead_relay_status.py` holds: SOCKS5 code 3 after 2.7 to 3.0 s.

**Cost.** That of failover-36.

**A whole region.** A second model tester killed a region and the site's connector. At an RTT of 600 ms the refusal took up to 28 s, and 1 of 18 streams timed out (`open_cases.py case=offline relays=9 regions=3 dead=3 rtt=0.6`).

The client left a cut-off entry only when it first recorded that. If the other region's record expired first, it kept building there, without an agreement, until this record expired too. It now renews the record with each build, and leaves the entry whenever the agreement is missing. `routing::every_stream_to_a_site_behind_a_dead_region_is_refused_beside_a_working_site` takes 22 s without that, and allows 10 s. In two reruns all 36 streams were refused, the slowest after 11.4 s. In two later ones it took 10.0 s.

**Failed attempts.** Making the agreement final without four further failed builds changed nothing.

**Still open.** The refusal should take 2 s. A relay knows only of its own failed links, so the client tries each dead last relay from a second region, at three round trips each. `routing::known_issues` has that as an expected failure.

With two regions of which one is down, no second region can agree, and a stream waits for the open timeout of 30 s ([failover-92](failover-92.md)).
