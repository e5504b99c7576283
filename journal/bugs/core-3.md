# core-3: behind a queue of 1.1 s, a hung entry relay stops a stream for 65 s

Status: fixed

Found by a model tester on real processes. With a standing delay of 1.1 s, a hung entry relay or a new address paused streams until their links closed after 60 s. With a lease of 45 s, 8 of 8 were lost.

**Cause.** During an overload, no build started beside a subflow, even one whose link had stopped delivering.

**Fix.** That of [core-2](core-2.md). The pause is now 13 to 15 s, against 10 to 11 s at a4364f9b, since the silence must first outlast the queue.

**Test.** `stability::a_queue_before_all_links_delays_no_recovery_from_their_failure` in the simulator.
