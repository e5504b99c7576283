# site-19: a reload cannot change only the host of metrics.listen

Status: fixed

**Found by** a model tester. From `127.0.0.1:P` to `0.0.0.0:P`, the new process failed with "address in use".

**Cause.** The old listener is open until the handover has ended.

**Fix.** The successor sets `SO_REUSEPORT` on both listeners for its `bind`, and clears it again.

**Test.** `faults::upgrade::a_reload_moves_the_metrics_to_an_overlapping_address`.
