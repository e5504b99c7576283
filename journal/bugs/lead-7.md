# lead-7: busy narrow links delay keystrokes and interrupt streams

Status: fixed

Found by a model tester of streams: data sent with 64 opens delayed keystrokes by 18 s at 128 kbit/s.

**Cause.** Each open takes its first data along on the interactive lane, which nothing paces. Four downloads at that rate can also interrupt streams, because the link takes its own queue for other traffic's.

**Failed attempts.** Moving writes above 256 bytes to the paced lanes, while 10 KiB of the interactive lane are unacknowledged, passed the test of the opens. It was not checked on real processes, so it was left out. For the downloads, requiring a short spacing of record pairs changed nothing.

**Fix for the opens.** Data beyond [8 KiB in flight](../lanes.md) waits until its service has accepted, and then takes a paced lane. The longest keystroke takes 2.3 to 2.8 s.

**Fix for the downloads.** The law for [crowded links](../crowded-links.md) has since ended that competition. One seed in 96 still closed its link, when a record needed two retransmission timeouts, which the second fix of [failover-24](failover-24.md) covers. No stream is interrupted in 96 simulated seeds, or in three runs on real processes.

**Tests.** `lanes::data_that_is_sent_with_many_opens_is_paced`. `slow_ports::downloads_at_128_kbit_s_interrupt_no_stream`.
