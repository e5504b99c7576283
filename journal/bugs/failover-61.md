# failover-61: builds keep starting at an isolated entry relay

Status: fixed

**Found by** the simulator, during work on [failover-37](failover-37.md).

**Symptom.** With one of a connector's two last relays cut off from the other relays, clients that entered there did not open a stream within 5 s.

**Cause.** A failed build blamed only the relay that was reported, never the entry that reported it. [failover-36](failover-36.md) left an entry only if it reached none of the site's last relays, and it was one itself. A last relay that only the client could not hear also ranked below every relay that builds kept failing at.

**Fix.** An entry that cannot reach its next hop is a suspect, and is replaced after two such relays (client/isolation/partitions.rs). So is one that is the only reachable last relay. After two failed builds, unresponsive relays take turns with failed ones.

**Failed attempts.** None recorded.

**Test.** The simulator's `routing::clients_avoid_a_last_relay_that_is_cut_off_from_the_other_relays` and `routing::a_build_tries_a_last_relay_that_only_the_client_cannot_reach` fail without the fix.

**Rerun.** Those tests. Of 6,000 fresh random scenarios, one failed before ([failover-63](failover-63.md)) and none after.

Seed 61000446 fails only with the fix, because another entry at 8.6 s makes it draw another fault. One of its three relays loses the client's link, and 3 s later a relay link. The client resets its streams, as it did before. The connector has heard only of a silent client, so it holds them as documented, for 6.2 s, where the check allows 5 s.

**Cost.** When two relays fail together, a client may dial one more entry.
