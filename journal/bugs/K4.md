# K4: opens that race a connector's death fail as `site_offline`

Status: partly fixed

**Found by** a model-run load test (docs/performance/network.md). 11 and 3 opens failed when a connector was killed. The promise sends new streams to a replica.

**Cause.** `Open`s were written to a session until it had lost every subflow, which takes seconds if the connector hangs.

**Fix.** They now wait once the session is interrupted or all its replies are overdue ([failover-7](failover-7.md)), or the connector has not answered for 5 s ([failover-89](failover-89.md)), and then go to a replica.

An `Open` that leaves within 5 s of the connector's last answer, and before any sign of its death, still fails, and no design avoids that. The client sees the same if the connector died before it read the `Open`, or after the service accepted. A second attempt would break "at most once". A further handshake only moves that window to its last message.

**Test.** The simulator's `routing::streams_go_to_a_replica_as_soon_as_a_connector_has_left_a_reply_overdue` and `routing::an_open_on_an_idle_session_reaches_a_replica_just_after_its_connector_fails` fail without the fix. `endpoints::duplicates::a_request_is_not_repeated_after_a_connector_restart` shows the case that must fail, and `routing::known_issues` has the remaining window as an expected failure.

**Rerun.** The load test was not repeated. On real processes, 16 idle clients opened a stream just as one of two replicas hung or was killed: 9 failed without the probe, and none with it.

**Cost.** That of failover-7 and failover-89.
