# standby-close: a failed upgrade beside a stalled process resets every stream

Status: fixed

**Found by** a model tester on real processes, in 6 of 6 streams. The old process was paused for 14 s just after `connector upgrade` had started. The command reported that the old process keeps serving,
but clients had reset every stream as `connector_closed` about 10 s into the pause.

**Cause.** The standby had become each relay's link to the connector. It gave up after 5 s and exited, and the relays published that as the connector's close, although the process with the sessions had closed nothing.

**Fix.** The close of a standby's link is published as a silent loss. It counts as a close once the standby has announced its takeover, or the earlier process has closed a link to that relay.

| Not built | Reason |
|---|---|
| No close counts while another link of that connector is open | A silent link stays for 20 s, so a kill after any short outage would get no reset |

**Cost.** A stalled process that is killed together with its standby is [a silent connector](hang-before-kill.md), as it is without an upgrade.

**What remains.** A standby of 0.3.0, as in a rollback, does not say that it is one, so its close still counts.

**Tests.** `failure::evidence::streams_survive_a_pause_of_their_connector_during_an_upgrade_that_fails` and `a_connector_that_is_killed_around_its_upgrade_resets_within_5_seconds` in the simulator.
