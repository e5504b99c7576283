# failover-26: a forward clock step fails the stream that is opening

Status: fixed

**Found by** a model tester of admission. Each step of 60 s caused one timeout.

**Cause.** Sleep was measured with the wall clock, so a step advanced every timer.

**Fix.** Linux measures it with `CLOCK_BOOTTIME`. Other systems still take a step for sleep, but sleep no longer counts against an open ([failover-20](failover-20.md)).

**Test.** `control_plane::renewal::steps_of_the_wall_clock_fail_no_stream` fails with cdf109b.

**Rerun.** `admission/client_clock_step.py` holds, and did so with only the second change.

**Cost.** None.
