# second-outage-report: the connector misses an outage that follows a brief return

Status: open

**Found by** a model tester, also on ce7f238e. A client with idle streams at an RTT of 300 ms was cut off for 2.6 s, returned for about 1 s, and was cut off again. For 6 of 120 streams the connector
logged nothing until the client returned, or after 32 s in a longer outage.

**Cause,** by reading. The client's `Break` for the first outage marks the old subflow as reported, so its `ClientSilent` is no news. The other subflow's entry relay still has the idle heartbeat of 25 s.
No fix was attempted.

**Test.** `failure::known_issues::a_connector_reports_an_outage_that_follows_a_clients_brief_return` in the simulator.
