# failover-59: a target that refused and then became silent keeps a replica's streams

Status: fixed

Found by a model tester of the clients.

**How it showed.** With `connect_timeout = "40s"`, each stream on that replica timed out after 30 s, although its probe had failed and another replica was healthy.

**Cause.** A connector still tries a target that refuses at once, since that delays nothing. Only a stream's own timeout ended that state, and the open's timeout came first.

**Fix.** A probe's timeout ends it too.

**Failed attempts.** None.

**Test.** `interfaces::connector_state::target_that_refused_and_then_became_silent_is_left_to_a_replica`, which fails without the fix.

**Rerun.** `refused_then_silent.py` holds.

**Cost.** None.
