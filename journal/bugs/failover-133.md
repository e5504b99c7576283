# failover-133: a proxy's restart resets streams while an unused region hangs

Status: fixed

Found by a model tester of the routing fixes. It is related to [failover-105](failover-105.md) and to the open part of [failover-122](failover-122.md).

**How it showed.** On real processes at an RTT of 60 ms, the second of three regions hung, and the clients' HTTP proxy refused connections for 0.8 to 1.8 s. 8 of 76 streams were reset, against 22 with cdf109b. With that region behind a firewall instead, 19 of 76 were reset, and none of 38 while it worked.

**Cause.** The proxy's refusals back off the nearest relays, so the first dial after its return can go to the hung region. The closed links look like a restart of all relays, so `RESTART_DIAL_STAGGER` delays the next dial by 2.7 s, and the connector resets the streams before a circuit is built.

**Failed attempts.** No fix was tried.

**Test.** The simulator's `failure::roaming::a_stream_survives_a_proxy_restart_while_an_unused_region_hangs` was an expected failure. The simulator has no proxy, so the test resets each established link instead of refusing dials. Without the hung region, its 60 seeds lose no stream.

**With [leases](../leases.md).** Closed links no longer count as the client's death, so the late dial only delays the streams. The test passes, now with the simulator's stopped proxy.

**With the [order of dials](../health-table.md).** `RESTART_DIAL_STAGGER` is gone. `recovery::a_client_returns_after_its_proxy_while_an_unused_region_hangs` bounds the delay, and fails without that.
