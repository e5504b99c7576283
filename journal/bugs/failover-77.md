# failover-77: a connector takes an absent client for lost although its relays are back

Status: fixed

**Found by** a model tester of routing, of whose report only the cause is left. A model developer reproduced it: among 12 relays, both entries hung for 3 s as a 10 s outage of the client began, and the connector reset the stream after 4.5 s.

**Cause.** A connector resets a session whose client has vanished with several relays, unless the relay is back ([failover-52](failover-52.md)). It looked only at the first relay that was reported, and only among those that it was attached to: 6 of 60.

**Fix.** Any of the reported relays counts, and the connector dials them until the deadline (connector/outages.rs). It keeps such a link for `roaming_timeout` + 8 s, because the returning client may build through it.

**Test.** The simulator's `failure::roaming::a_stream_survives_a_sleep_if_one_of_two_failed_relays_returns` fails without the fix.

**Rerun.** With a new script for real processes, 8 of 10 streams were lost before the fix and 0 of 10 after it.

**Cost.** A connector dials each such relay every 0.4 s until the deadline, and can be attached to more than `relay_count` relays for 68 s. If a client dies with its relays and one returns, the service's connection stays for 68 s. If none returns, the stream is still reset ([failover-22](failover-22.md)).
