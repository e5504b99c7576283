# hang-before-kill: a connector that hangs before it is killed resets no stream

Status: open, a limit

**Found by** a model tester on real processes. The connector was stopped for 2 s and then killed. Its streams were not reset as `connector_closed`, and waited for its restart. A hang of 0.7 s does not show it.
If the hang began with an upgrade, the standby's close gave that reset until [standby-close](standby-close.md) was fixed, by the same inference that reset the streams of a process that lived.

**Cause.** A relay takes a close for a silent loss if its ping has been unanswered for 1 s.

**Why it stays.** A site that goes silent, and whose proxy or firewall then drops its connections, gives the relays the same observations: unanswered pings, and then a close. Its connector lives, and those streams must
survive for their lease. A trial in which such a close counted reset all of them in the simulator. A late reset is the smaller harm, and a connector that is restarted resets its streams at once.

**Tests.** In the simulator's `failure::evidence`, `known_issues::a_connector_that_is_killed_after_a_hang_resets_within_5_seconds` is expected to fail, and
`streams_survive_an_outage_of_their_site_in_which_its_proxy_closes_the_links` has the other history.
