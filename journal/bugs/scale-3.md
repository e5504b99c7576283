# scale-3: an upgrade evicts the sessions of online clients

Status: fixed

**Found by** a model tester. A connector with 10,000 to 16,000 sessions needed 5 to 17 s to get all circuits back. New streams evicted up to 1,992 streams that waited for their turn.

**Cause.** A session is parked 4.5 s after any failure, and a parked session counts as an absent client. After an upgrade, or a site's outage, that says nothing about the client.

**Fix.** The sessions that an outage on the connector's side has interrupted are not evicted until 9 s after its end, and 4.5 s after the last return. A longer fixed delay would be too short for some connector, and too long for all others.

**Failed first.** The exemption began with a return. A model tester showed that a nearer client's opens came before the first one, and that each laptop that woke later exempted every session that had been parked since.

**Rerun.** With 14,040 sessions at 80% of the descriptors, and 14,994 at `max_streams`, all resumed within 3.3 s and none was evicted, in one run each on four CPUs.

**Cost.** A connector that is at a limit refuses new streams during that time.

**Test.** `failure::parking::sessions_that_return_in_turn_from_an_upgrade_or_a_sites_outage_are_not_evicted`, `a_nearer_clients_opens_evict_nothing_before_the_first_session_has_returned` and `a_late_return_from_an_upgrade_exempts_no_session` in the simulator.
