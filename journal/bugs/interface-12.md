# interface-12: `weir-wait-ready` hangs, and passes an isolated relay

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** It ran for over 80 s on a frozen node, and exited with 0 for a relay without links.

**Cause.** It counted attempts, and no metric showed isolation.

**Fix.** It ends by the clock, and requires that the new gauge `weir_relay_isolated` is 0.

**Failed attempts.** The first version broke the operations page, which waited for each relay before it started the next. The page now starts all, and then waits.

**Test.** `fleet::readiness_script_fails_in_time_for_a_frozen_node_and_an_isolated_relay` of the control-plane tests. It fails with cdf109b.

**Rerun.** Both cases of `operator/wait_ready.py` hold.

**Cost.** The first relay of a network is not ready until a second one runs.
