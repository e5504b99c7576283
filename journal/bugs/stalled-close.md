# stalled-close: one relay's late close resets every stream of a site

Status: fixed

**Found by** a model tester on real processes, in 5 of 5 rounds. It was a regression from the fix of [history-5](history-5.md). One of six relays was paused, the connector restarted, and the site then had an outage of 10 s.
The relay resumed in it, and 4.1 s later every client reset its streams as `connector_closed`.

**Cause.** The relay read the old process's FIN after its pause, and dated it then. A close makes a client ignore the silent losses from over 2.5 s before it, so that one outvoted the other five relays.

**First fix.** A relay published no loss for a connector's close unless that link had answered a ping from after its own last stall of over 1 s. A second tester showed the regression:
a connector that was killed while all of its relays paused for 1.6 s had no reset after 30 s, in 6 of 6 streams.

**Fix.** Such a close lies between the link's last answered ping and the moment that the relay reads it, and each use takes the safe end.

- The relay dates it by that ping, so it outvotes no later loss at another relay.
- It publishes it 4.1 s after reading it, so a connector whose proxy restarted has its usual time to attach again.
- It dates a status from that link the same way. Clients ignore a loss from before the connector's last status.
- Its own stall does not count in the age of an unanswered ping, which would make the loss a silent one.

| Not built | Reason |
|---|---|
| Publish it as a silent loss | It would keep a killed connector's streams for their lease if one relay had stalled just then |
| Date it by the last answered ping, and publish it at once | After a pause of all relays, a connector whose proxy had closed its links would have no time left to attach again |

A connector that is killed during one relay's pause of 1.2 to 3 s is reset after 4.1 to 4.6 s, by the other relays' reports. With a pause of 4 s, which ends just as the client decides, 2 of 8 runs took 5.7 s.

On real processes, a kill 0.3 s into a pause of 1.6 s now resets 9 of 9 streams after 5.4 to 5.5 s, and the first case still loses 0 of 9.

**What cannot be fixed.** If all relays were stalled, the 5 s count from their return: a kill at the stall's start and a proxy's restart at its end leave the same bytes in their sockets.
After a stall of 18 s they publish no loss, because a running connector closes links that are silent for 20 s.

**Tests.** In the simulator's `failure::evidence`: `a_close_that_has_waited_for_a_paused_relay_resets_no_stream`, the two that start with `a_connector_that_is_killed_during_a_pause`,
and the two that end in `at_the_end_of_a_pause_of_all_relays`. Its `known_issues` has the long stall.
