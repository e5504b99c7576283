# failover-97: without a running client, `weir connect` reports a lost connector after 5.5 s

Status: fixed

Found by the `endpoint_failures` scenario of `scripts/check-promises`, in a run in which a command had started while its client was down.

**How it showed.** The stream was reset after 4.4 s, and the command exited 1.06 s later.

**Cause.** The embedded client's shutdown waited its full second for the dead connector to acknowledge the reset.

**Fix.** The shutdown does not wait for a session that has no working subflow.

**Failed attempts.** Ignoring only such a session's unacknowledged signals changed nothing, because its ended streams still counted.

**Test.** `interfaces::commands::embedded_client_does_not_wait_for_a_lost_connector_before_it_exits`, which fails without the fix.

**Rerun.** That test repeats the case on real processes.

**Cost.** It caused [failover-100](failover-100.md). Since that fix, the shutdown skips only a session whose outage has already reset its streams.
