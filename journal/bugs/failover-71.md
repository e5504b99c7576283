# failover-71: after several moves, a session stays 4 s on a silent connection

Status: fixed

Found by the project's promise check. In `cut_connections`, both ends reported the break 5.7 to 5.9 s after the cut of a link's interactive connection. 4 of 6 runs failed.

**Cause.** Each move within 60 s of the last doubles the wait before the next, up to 16 times. A session then stayed 4 s on a subflow that did not answer, and 8 s on one that had stalled.
Its transfers kept the link's bulk connection busy until then, so the heartbeat's timeout began only after the move.

**Fix.** Damping extends the wait for a reply, and the time between a move and the next for a stall, to at most 1 s.

**Test.** `failure::degraded::data_leaves_a_silent_connection_within_2_seconds_after_many_moves` in the simulator fails without the fix.

**Cost.** An access link that stalls single connections for over 1 s moves a session more often. In the simulator, downloads on access links with 3 to 10% loss are 4 to 7% slower on average.
