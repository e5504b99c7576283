# handover-delay: a download competes with its own longer path

Status: fixed

**Found by** a simulator test.

**How it showed.** After a handover to 700 ms, 5 of 60 downloads took over 30 s instead of 21, and 9 with the [changes for ships](../lossy-long-links.md).

**Cause.** Only the first report after a pause could show a longer path. That report often looks like a retransmission, or lowers the rate below the rule's minimum. The link then took 350 ms for TCP's queue, and competed for 20 s.

**Fix.** A delay of over 100 ms that has lengthened both directions is the path's as soon as it has been constant for 0.4 s. None of 120 downloads is slow, and the mean time fell from 25.1 to 21.5 s.

**Test.** `rate_control::a_handover_to_a_long_path_is_not_taken_for_a_queue`.
