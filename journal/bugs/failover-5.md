# failover-5: a rolling restart of connectors refuses streams as `draining`

Status: fixed

**Found by** model testers of connector and history. The first streams after the second SIGTERM were refused although the first connector was ready.

**Cause.** Statuses up to 30 s old were used whenever they showed any attached connector, even one that had just refused the stream. The refusal was then final.

**Fix.** A build queries again unless the cache has a connector that is not excluded, penalized or unsuitable. A stream that all connectors refuse as `draining` starts further rounds for 2 s, which covers a status in transit and the restart of a site's only connector.

**Test.** The simulator's `routing::a_drain_sends_streams_to_a_replica_that_has_just_restarted` and `routing::a_stream_waits_two_seconds_for_the_restart_of_a_draining_connector` fail without the fix.

**Rerun.** `connector/rolling_restart.py` and `history/connector_rolling_restart.py` hold.

**Cost.** A final `draining` takes 2 s, and up to five circuits and `stream_refused` lines at each connector.
