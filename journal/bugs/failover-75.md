# failover-75: builds keep going to a draining or full relay while a restarted one is free

Status: fixed

**Found by** a model tester of routing. Among four relays, one restarted and another began to drain 4 s later. A new session's stream waited 10 s, for about 26 refused builds.

**Cause.** When every candidate has a penalty, a build takes the shortest. A crash gives 20 s and each refusal 3 s, so the relay that refused looked better until the other's penalty had nearly ended.

**Fix.** A node that refuses as draining or full while it has a penalty gets 20 s (client/blame.rs).

**Test.** The simulator's `routing::a_restarted_relay_takes_the_builds_that_a_draining_or_full_one_refuses` fails without the fix.

**Rerun.** The tester's script is lost, so the drain was scripted again for real processes. 5 of 12 opens took over 10 s before the fix. All 9 took at most 0.3 s after it. The full relay ran only in the simulator.

**Cost.** A node that refuses two builds within 3 s is avoided for 20 s, even if it has restarted or has room by then.
