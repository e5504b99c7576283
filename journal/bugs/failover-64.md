# failover-64: a relay that loses its links in turn resets streams

Status: fixed

**Found by** the simulator's random scenario with seed 61000050.

**Symptom.** One of four relays lost 30% of its packets, and the streams of a client at an RTT of 700 ms were reset although a path existed.

**Cause.** The relay lost a relay link, which began the outage, and 2 s later its link to the connector. That report counted as the connector's death. The connector's status refutes such a report, but the deadline of the first loss came before the status could.

**Fix.** A lost connector link is no evidence if its reporter is an end of the link that began the outage (client/entries/evidence.rs).

**Failed attempts.** None.

**Test.** The simulator's `routing::a_relay_that_loses_its_links_in_turn_is_no_evidence_that_the_connector_is_dead` fails without the fix.

**Rerun.** The seed passes.

**Cost.** If the connector does die during such an outage, the reset waits for another relay's report, or for two builds.
