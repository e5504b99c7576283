# idle-start-wait: writes wait for seconds when many streams start on an idle long link

Status: partly fixed

**Found by** a model developer. On real sockets, 30 streams that each write 200 bytes every 20 ms, on 10 Mbit/s and 600 ms, waited for up to 5.9 s.

**Cause and fix.** [The start of a transfer](../transfer-start.md#writers-on-an-idle-long-link) has the three causes, the fixes and the attempts that failed.

**Still open.** The longest wait in the simulator at afa9a0df, over 12 seeds. A slow start alone leaves the writers 2.1 s behind.

| The client's link | Longest wait, s |
|---|---|
| Was dialed on the long path | 3.5 to 4.1 |
| Has seen a shorter path, 40 s earlier | 4.7 to 6.5, and over 5 in ten seeds |

The second case was not traced again. By the earlier trace, such a link has no bulk connection ready, so the kernel holds its first paced records behind the interactive cells.

**Test.** In the simulator's `known_issues`, `writers_that_start_together_on_an_idle_long_link_wait_only_for_a_slow_start` and `no_write_waits_5_seconds_on_an_idle_link_whose_path_has_become_longer` are expected to fail.
