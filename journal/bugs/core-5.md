# core-5: behind a queue of 1.1 s, a drain interrupts streams for 31 s

Status: fixed

Found by a model tester on real processes. Four of eight relays drained, and 5 of 20 clients were still on them when they exited.

**Cause.** During an overload, each dial that reached another draining relay cost an interval as long as the overload so far.

**Fix.** That of [core-2](core-2.md): a client whose links are all retiring does not wait.

**Test.** `stability::a_queue_before_all_links_delays_no_recovery_from_their_failure` in the simulator.
