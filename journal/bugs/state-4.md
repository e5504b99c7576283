# state-4: a failover that loses no write voids every token

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After a synchronous failover the audit log said that the database had lost writes, and unused tokens were refused as expired.

**Cause.** A lower `write_count` counted as a restoration, even from a standby that had not replayed everything, or from a pooled connection to the former primary.

**Fix.** Each new connection, and each one that shows lower counters, must lead to a server that is not in recovery and has the highest timeline seen for its system identifier. A higher timeline closes all connections. The monitor dials the name every 2 s, so a replica also leaves a former primary that still runs. A server that refuses the timeline query gets only the recovery check.

**Failed attempts.** None.

**Test.** Both tests of weir-controller's `failover`, which fail with cdf109b.

**Rerun.** `operator/failover_voids_tokens.py` and `operator/failover_mixes_servers.py` hold, twice each.

**Cost.** One database connection every 2 s for each replica. After a return to a server with a lower timeline, the controllers need a restart, which their log says.
