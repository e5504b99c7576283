# failover-106: a connector's death just after a client's new address is reset after 8 to 12 s

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** 7 to 9 of 24 streams that had resumed were reset 8 to 12 s after their connector was killed.

**Cause.** Each dial that reached a relay with a silent link of the old address counted as the end of a further outage, and began another 8 s in which no evidence counts.

**Fix.** While another link works, only the first new connection after a failure counts.

**Test.** `failure::roaming::a_connector_that_dies_just_after_a_resumption_resets_within_5_seconds` fails without the fix.

**Rerun.** The tester's script: all 24 are reset within 4.4 s.

**Cost.** None known.
