# stalled-close: one relay's late close resets every stream of a site

Status: fixed

**Found by** a model tester on real processes, in 5 of 5 rounds. It was a regression from the fix of [history-5](history-5.md). One of six relays was paused, the connector restarted, and the site then had an outage of 10 s.
The relay resumed in it, and 4.1 s later every client reset its streams as `connector_closed`.

**Cause.** The relay read the old process's FIN after its pause, and dated it then. A close makes a client ignore the silent losses from over 2.5 s before it, so that one outvoted the other five relays.

**Fix.** A relay publishes no loss for a connector's close unless that link has answered a ping from after its own last stall of over 1 s. The other relays then decide.

| Not built | Reason |
|---|---|
| Publish it as a silent loss | It would keep a killed connector's streams for their lease if one relay had stalled just then |
| Date it by the last answered ping | After a pause of all relays, a connector that had closed its silent links would have no time left to attach again |

A connector that is killed during one relay's pause of 1.2 to 3 s is now reset after 4.1 to 4.6 s. With a pause of 4 s, which ends just as the client decides, 2 of 8 runs took 5.7 s.

**Cost.** If a connector is killed while all of its relays are stalled, its streams wait for its restart, a replica's 30 s or their lease.

**Test.** `failure::evidence::a_close_that_has_waited_for_a_paused_relay_resets_no_stream` and `a_connector_that_is_killed_during_a_pause_of_one_of_its_relays_resets_within_5_seconds` in the simulator.
