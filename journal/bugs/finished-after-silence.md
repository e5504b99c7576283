# finished-after-silence: a drain interrupted streams after an earlier silence

Status: fixed

**Found by** a run at full size. Its rolling restart interrupted 429 streams as `finished`, at clients whose links had been silent seconds before.

**Cause.** The connector had had `ClientSilent` for the standby, and nothing made it ask that idle subflow for a reply, so it still counted as failed. The client moved to it,
and finished the draining circuit. The connector saw no alternative, and reported a break.

**Fix.** A finished circuit beside any other subflow starts an outage without a report. A reply ends that, and parking reports it otherwise.

**Test.** `a_finished_circuit_beside_a_failed_standby_interrupts_no_stream` in `weir-proto`. The cause was read from the logs and the code: a simulated pause and drain did not show it.
