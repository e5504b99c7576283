# site-1, scale-1: a failed upgrade took the site offline

Status: fixed

**Found by** two model testers, on real processes.

**How it showed.** An upgrade failed 0.4 to 1.2 s after the old process had stopped its workers. Existing circuits worked and
`weir admin status` said `ready`, but every new session was refused as `site_offline`, still after 200 s.

**Cause.** A relay chose a neighbor's link only when a link opened or closed. When the standby's link closed, the old one was
overdue and was passed over. It answered again before it counted as silent, so neither side closed or dialed it.

**Fix.** On every tick, a neighbor without a working link takes any of its links that has answered a ping since
(`adopt_answering_links`). It costs one map lookup for each server link and tick.

**Test.** `failure::upgrade::every_relay_uses_the_old_process_again_after_a_failed_upgrade` in the simulator, with pauses of 0.2 to 2.5 s.
