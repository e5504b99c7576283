# failover-33: a download at 128 kbit/s pauses for over 5 s after a relay's crash

Status: partly fixed

Found by a model tester in the simulator, on seeds 37 and 39 of `failure::narrowband`. Other fixes had shifted those seeds, but 11 of the first 200 still failed, at up to 8.2 s.

**Cause.** Keystrokes leave transfers about 2.5 kB/s. The new subflow first repeats what the old one still delivered, and the receiver can use only whole
segments of 4 KiB, which take 1.7 s each.

**Fix.** A path that cannot deliver the minimum window within its target delay gets segments of 1 KiB. 4 of 200 seeds still fail: 124, 148, 153 and 187, at up to 6.8 s.
In the two that were traced, a second subflow's queue kept the link busy for seconds. Removing that needs a way to recall cells from relays, which was not tried.

**Test.** `failure::narrowband::few_streams_wait_5_s_for_data_and_none_waits_11_s` bounds the failures among 400 seeds. With the random values of [failover-57](failover-57.md), about ten of 200 failed, at up to 9.8 s.

**Cost.** About 5% more bytes on such paths, by calculation.

**Other faults.** With phases 0 to 99, the scenario of `streams_on_a_busy_narrowband_link_resume_within_5_seconds` fails in 7 of 200 runs: phases 40, 60, 72, 81, 89 (twice) and 98. They were not traced.

A `circuit_buffer_limit` of 8 KiB, which only the simulator allows, leaves a session three cells per round trip. One of several streams can then wait 5.6 s for its turn after a crash, while the others get data. Seed 2567914844 has that limit and waits 15 s at 700 ms.
The simulator's bound is in round trips because the rate is: a turn of 4 KiB takes five, and 20 cover the turns of four other streams.
`seeds.rs` allows no run of that class among its seeds.

Since [crowded-links.md](../crowded-links.md), 2 to 4 of the 400 seeds fail.
