# failover-51: a connector that dies just after a relay leaves streams hanging for 68 s

Status: fixed

Found by a model tester that checked [the rule for resets](failover-1.md), which caused it.

**Cause.** The dead relay's status still listed the connector, so every build went there, and none reported the connector as lost.

**Fix.** A connector that only failed relays list counts as lost.

**Test.** `a_connector_that_dies_just_after_its_relay_resets_streams_within_5_seconds` in the simulator. It fails without the fix.

**Rerun.** `reset_deadline.py` with a killed and with a cut connector, and with a cut of the site and two relays: 4.3 to 4.4 s.

**Cost.** None known.
