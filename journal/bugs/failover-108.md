# failover-108: a connector that hangs just after a relay's restart is reset after 8 s

Status: fixed

**Found by.** A model tester of the fix of [failover-70](failover-70.md), which had caused it.

**Symptom.** Among three relays, one was killed and restarted, and the connector was cut off 1 s later. The client reset after 7.6 to 8.2 s.

**Cause.** The connector announced that it had survived the lost link, and the client ignored the next reports of its loss for 4.5 s.

**Fix.** Among three relays it announces that only within 4.5 s of a link that went silent, the one case in which it holds longer.

**Test.** `failure::degraded::a_connector_that_hangs_after_a_restart_among_three_relays_is_reset_within_5_seconds` fails without the fix.

**Rerun.** The tester's script: both ends reset within 4.4 s.

**Cost.** None known.
