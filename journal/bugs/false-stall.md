# false-stall: a client takes a canceled deadline for a stall of its process

Status: fixed

Found by a model developer, in traces of a ship's link.

**How it showed.** A transfer kept one bulk connection for 17 s and got half of the link. The client's margin for late replies was 0.9 s, which also postpones its hedges and moves. It happened in the simulator and on real processes.

**Cause.** The client measures how late it wakes after its next deadline. A write can cancel that deadline. If an event then asked for a tick at once, the time since the canceled deadline counted as a stall.

**Fix.** Each write moves the recorded deadline too.

**Test.** `rate_control::access_link::a_client_that_never_stalls_has_no_margin`.
