# failover-90: a connector's death during a client's outage resets streams 16 to 25 s after it

Status: specified behavior, not fixed

**Found by.** A model tester of the core, with `late_reset_after_outage.sh`.

**Cause.** The 8 s in which a returned client ignores evidence counted as time with an expected path, and such time extends the hold by up to 8 s more.

**Fix.** They no longer count so once the connector is reported lost. They remain a lower bound of the hold.

**Test.** `failure::roaming::a_stream_is_reset_within_13_seconds_of_an_outage_in_which_its_connector_died`, which failed before the fix.

**Rerun.** The resets came 12.0 to 13.6 s after the return, against 20.5 to 21.6 s before. The script allows 13 s, and passed once in three runs.

**What remained.** By reading, an old link that TCP revives seconds after the return delivers `ClientSilent`, which starts the 8 s again. Ignoring that notice was not tried, because a queue delays it too.
`failure::known_issues::a_link_that_revives_late_postpones_no_reset_for_a_dead_connector` shows resets after 13 s.

**Cost.** A connector that is unreachable for 8 to 16 s after its client's return now loses the session.

**With [leases](../leases.md).** A returned client now asks a relay, and resets at once if the connector closed its links, so the test passes on all 46 seeds and has taken in the expected failure. But a connector that went silent without a replica is now waited for until the lease ends.
