# false-breaks: a stall or a queue of 1.7 s interrupted streams

Status: fixed for round trips of under 3 s

**Found by** the runs at full size, which had 92,000 interruptions at the peak without a fault. In a later one, an independent TCP probe had a round trip
of 1 to 3 s for 41,000 of 215,000, and of over 3 s for 157,000. 17,000 met a stalled client thread. 7,900 links between relays closed as silent.

**Cause.** A link's first silence, after 1.7 s, was reported at once, and closed a link between relays.

**Fix.** [That silence is a suspicion](../report-deadline.md#suspicion-and-report), which a pong retracts until the report's deadline. `ClientSilent` also names the entry relay now.

**Tests.** `failure::silence::a_stall_or_a_queue_of_under_3_seconds_at_any_host_interrupts_no_stream` in the simulator, and `link::table::silence_tests` in `weir-proto`.
