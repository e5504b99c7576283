# failover-86: a connector's earlier loss of one link resets the streams of a later outage

Status: fixed

**Found by** a model developer in the simulator. A connector lost one link, the stream resumed, and 2 s later the client went offline for 4 s. The client reset the stream on its return.

**Cause.** `ConnectorLinkLost` counted for 7 s as evidence of the connector's death, even if the session had worked since. The status that refutes it counted only if it was signed during the outage.

**Fix.** A report from more than 1 s before the outage is no evidence (client/entries/evidence.rs).

**Test.** The simulator's `failure::roaming::a_connector_link_that_was_lost_before_an_outage_resets_no_stream` fails without the fix.

**Rerun.** On real processes, 7 of 10 streams were lost before this fix and that of [failover-79](failover-79.md), and 0 of 10 after them.

**Cost.** None known.
