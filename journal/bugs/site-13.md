# site-13: the monitor outlives its connector

Status: fixed

**Found by** a model tester. The first process was paused at the end of its upgrade, and a second upgrade finished meanwhile. `weir-monitor` then ignored the connector's death, so no service manager would restart it.

**Cause.** It became a subreaper only after its `exec`, so the second successor had been adopted by another process.

**Fix.** The first process becomes a subreaper before it starts a successor.

**Test.** `faults::upgrade::a_first_process_that_is_paused_through_a_second_upgrade_ends_with_the_connector`.
