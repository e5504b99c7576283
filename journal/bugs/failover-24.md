# failover-24: behind a policer, a client's own download interrupts its streams

Status: partly fixed

Found by a model tester of transport.

**Cause.** A bulk connection counted as dead 2 s after its oldest record was sent, although its backlog was still arriving. The resets were those of [failover-1](failover-1.md).

**Fix.** That timer starts again while records of the same flight arrive, and grows to 10 s once a record has needed TCP's timeouts. It closes the link as silent, so the
connector does not take the client for dead.

**Second fix.** That growth came only after a first slow record had arrived. The 10 s now apply at once when a connection that still delivers has lost eight packets together, or loses them at over 1%. In the simulator a policer cuts a download of 20 Mbit/s. Seeds of 48 with an interruption:

| New rate, Mbit/s | 1 | 0.5 | 0.256 | 0.128 |
|---|---|---|---|---|
| Before | 10 | 10 | 26 | 46 |
| After | 0 | 4 | 17 | 43 |

**Still open.** The kernel retransmits the old flight of 270 kB, which takes all tokens of 128 kbit/s for 17 s, and nothing can withdraw it. The session takes the stall for its relay's and moves. The new link sends its first flight on the interactive connection, loses all ten packets, and its pongs wait behind their timeouts. One packet at a time there left 25 of 48, and would slow every failover by three RTTs. Spacing the moves left 41. The streams resume.

**Failed attempt.** Timing a record's delivery by its report included the report's own delay, and a dead connection then outlasted the 5 s of its test.

**Tests.** `a_connection_is_stalled_only_if_its_backlog_stops_arriving`, written after the fix. `known_issues::a_policer_that_starts_during_a_download_interrupts_no_stream` shows the rest. `the_interruptions_behind_a_policer_lose_no_stream` checks that they are harmless. `rate_control::access_link::a_policer_of_1_mbit_s_that_starts_during_a_download_rarely_interrupts_a_stream` has the second fix.

**Rerun.** `transport/throttle_breaks_streams.py`: 0 and 2 interruptions, where it had 6 and 10. At 128 kbit/s with 16 clients there are 74, and 44 behind Squid, but no reset.

**Cost.** A dead bulk connection of a lossy link can take 10 s to close it. Sessions with a standby move sooner.
