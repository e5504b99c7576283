# failover-34: two degraded relays delay a session for over 5 s

Status: fixed

Found by a model tester with `scripts/check-promises --seed 90417 --scenarios double_degradations`.

**Cause.** Two stalled builds used up the session's attempts. A slow hop of such a build also counted as an overload of the network, which postponed every other build.

**Fix.** A session races up to four builds, and a bypass's delay is no sign of overload. A build on a much slower entry link than another is cancelled.

**Tests.** `a_session_leaves_a_slow_entry_and_one_that_drops_large_packets` in the simulator: before the fix, two of its seeds still took 2.3 s after 12 s.
`a_session_leaves_two_degraded_entries_within_3_seconds` showed the rest, and passes since [failover-73](failover-73.md).

**Rerun.** Of 30 pairs of faults that include the loss of large packets, 3 failed before and none after. The original command passed once, and once failed with 5.14 s
after a throttle and loss, beside two other runs on four CPUs.

**Cost.** Up to two more handshakes for each session whose builds stall.
