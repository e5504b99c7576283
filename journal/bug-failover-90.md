# failover-90: a connector's death during a client's outage resets streams 16 to 25 s after it

Status: fixed

**Found by.** A model tester of the core, with `late_reset_after_outage.sh`.

**Cause.** The 8 s in which a returned client ignores evidence counted as time with an expected path, and such time extends the hold by up to 8 s more.

**Fix.** They no longer count so once the connector is reported lost. They remain a lower bound of the hold.

**Test.** `failure::roaming::a_stream_is_reset_within_13_seconds_of_an_outage_in_which_its_connector_died`, which failed before the fix.

**Rerun.** RERUN

**Cost.** A connector that is unreachable for 8 to 16 s after its client's return now loses the session.
