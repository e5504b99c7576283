# failover-95: the loss of a circuit that a session left long ago interrupts its streams

Status: fixed

**Found by.** A model developer, with `scripts/check-promises --seed 1`.

**Symptom.** `unexplained_interruption` in one of four runs of `degraded_relays`. Both ends logged `stream_interrupted` and `stream_resumed` 8 s after a relay was throttled, although no data had paused.

**Cause.** The loss of a subflow that a session has left counts as a break until it answers again. A degraded link can fail seconds later, and TCP's backoff then delays the teardown.
The failing run did not log moves. In three others, such reports came 4.6 to 6 s after the move.

**Fix.** A link's failure is no break more than 5 s after the move. Withheld or altered cells are still reported.

**Test.** `failure::degraded::the_loss_of_a_subflow_that_was_left_over_5_seconds_ago_interrupts_no_stream`, which failed before the fix.

**Rerun.** Four runs each of `degraded_relays` and `double_degradations` passed, which is too few to show that the failure is gone.

**Cost.** Such a loss no longer appears in the streams' logs.
