# failover-88: a session in use gets no standby while load marks last

Status: fixed

**Found by.** A model developer, with `double_degradations` on starved CPUs.

**Symptom.** `no_recovery`: the client had no standby path within 40 s, in 6 of 28 runs. In the log that was read, it started no build.

**Cause, by reading.** Each overload mark postpones reviews by 1.4 to 2.8 s, without a limit. The logs do not show the marks.

**Fix.** A session in use whose only subflow is neither suspect nor degraded waits at most 10 s.

**Test.** `saturation::a_lasting_overload_defers_the_standby_of_a_session_in_use_for_10_seconds`.

**Cost.** One build, and possibly a dial, for each such session during a long overload. Relays still refuse these first.
