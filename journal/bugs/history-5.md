# history-5: after one relay's short outage, a killed connector's streams are not reset

Status: fixed

Found by a model tester on real processes. One of the connector's relays was cut off for 4 s, and the connector was killed 5 s later. Its idle streams waited for their lease.

**Cause.** That relay's record of a silent loss outvoted the closes until the connector's next status, up to 45 s later.

**Fix.** A close counts only on a link that had been answering, so it shows that the connector worked until then. A silent loss from over 2.5 s before it is ignored.

**Test.** `failure::evidence::a_killed_connector_resets_within_5_seconds_after_a_short_outage_of_one_of_its_relays` in the simulator.
