# scale-3: an upgrade evicts the sessions of online clients

Status: fixed

**Found by** a model tester. A connector with 10,000 to 16,000 sessions needed 5 to 17 s to get all circuits back. New streams evicted up to 1,992 streams that waited for their turn.

**Cause.** A session is parked 4.5 s after any failure, and a parked session counts as an absent client. After an upgrade, or a site's outage, that says nothing about the client.

**Fix.** While sessions still return from an outage on the connector's side, none that failed with them or later is evicted. The exemption ends 4.5 s after the last return. A longer fixed delay would be too short for some connector, and too long for all others.

**Cost.** A connector that is at a limit refuses new streams during that time.

**Test.** `failure::parking::sessions_that_return_in_turn_from_an_upgrade_or_a_sites_outage_are_not_evicted` in the simulator.
