# lost-withdrawal: a connector keeps an open that its client has repeated elsewhere

Status: fixed

**Found by** a model, in the runs at [five times the load](../beyond-target.md). Three to six streams stayed parked at connectors after their clients had finished, each with a connection to its service.

**Cause.** The client had moved each open to a replica after 4.5 s of an outage, and had queued a withdrawal for the first connector. A session without streams keeps trying only while a stream's
signal is unacknowledged, and the withdrawal did not count as one. So if the connector had acknowledged the `Open`, as for one that waits for admission, the client dropped the session 4.5 s later.

**Fix.** The withdrawal counts, so the session tries to resume until it is delivered or the lease ends. The records of that run fit this cause, and the simulator shows it.

**Test.** `endpoints::repeated_opens::a_connector_releases_a_withdrawn_open_that_it_had_acknowledged`. Without the fix it fails at an outage of 25 s.
