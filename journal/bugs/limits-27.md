# limits-27: a download on a long path, or to a busy host, stays slow for tens of seconds

Status: partly fixed

Found by CI: on a loaded machine, `windows_grow_on_a_satellite_link` and `download_proceeds_after_the_path_gets_longer` missed their 60 s.

**Symptom.** With 10 copies beside 15 busy loops on five CPUs, the first test failed in 3 of 20 runs. The second ran at 80 kB/s in CI. It passed 132 runs under load, but fell to 100 to 150 kB/s when its processes were stopped at random for up to 60 or 150 ms.

**Cause.** Traces showed five, which add up:

- A receiver that has been descheduled reads its connections in turn, so records overtake each other. Each pause counted as a loss, and lowered a policer's cap further.
- Delay that the path gained while the link was idle was taken for a queue. The link competed with it for 12 s or more, with half of the true RTT.
- Linux holds records in slow start although its window has room. Records on other connections overtook them, and two such losses set a cap for about 12 s.
- Jitter delays every train, so trains showed less than the link already delivered. The rate then grew by 1.4% in each round trip.
- Relays whose processes wait 40 ms for a CPU report themselves as degraded. Each move of the session starts a new link from its initial window.

**Fix.** The reordering margin includes the report's largest rise in delay, which shows the pause. If the first report after an idle period shows both directions much slower, that is the new base. On a long path, a connection without an earlier loss gets half an RTT more before a record counts as lost. Where trains show less than is delivered, the rate grows by up to 12.5% in a round.

**Failed attempts.** Requiring a planned move to gain against the measured RTT changed nothing that a test could show: a degraded relay also asks its circuits to leave. Ignoring a spike of 200 ms on a path with a much longer RTT made `streams_on_a_busy_narrowband_link_resume_within_5_seconds` fail, and was removed.

**Tests.** `rate_control::a_handover_to_a_long_path_is_not_taken_for_a_queue`, `rate_control::jitter_does_not_end_the_growth_on_a_long_path`, and two tests of losses in link/bulk/outbound.rs. All fail without the fix.

**Rerun.** The first test passed 19 of 20 runs beside a full CI run and other scenarios on the same five CPUs. That failure was not traced. The second passed 20 of 20 there, with random stops. With the removed rule for spikes, the first passed 24 of 24 runs beside 12 busy loops, in 41 to 50 s, while the old code failed 1 of 16. With random stops at a load average of 119 on 32 CPUs, both failed 6 of 6.

**Cost.** A loss can be noticed one report later, and on a long path a connection's first one half an RTT later. Growth there can overshoot by an eighth of the rate. With 60 ms of jitter after a handover, an earlier version's simulated download took 80 s instead of 55 s, because the link no longer competes by mistake.

## The second fix

`windows_grow_on_a_satellite_link` failed in CI again. A model developer traced four further causes. Its duration beside busy loops was the same at cdf109b, at 1e1e704 and after the fixes of limits-32 and limits-33, in 8 to 10 runs of each.

| Cause | Fix | Test, which fails without the fix |
|---|---|---|
| A relay with 40 ms of extra delay moved a download at an RTT of 700 ms into a new slow start | From an RTT of 400 ms, a growing or fast transfer makes no planned move that saves less than a fifth of the measured RTT, unless the relay publishes loss, saturation or a high load | `rate_control::a_download_on_a_long_path_is_not_moved_for_a_small_extra_delay` |
| After a move, acknowledgements of what the old subflow delivered counted for the new one. Its slow start then looked like a stall, and the session moved back | A subflow is established only once data from after the move is acknowledged | `data_from_before_a_restart_does_not_establish_the_new_subflow` |
| Late records set a policer's cap of 230 kB/s, and further ones confirmed it for the rest of the download | On a long path, a relay lifts a link's first cap if those records have arrived and its kernel has retransmitted nothing on the link | `a_spurious_cap_is_reverted_only_after_the_late_records_have_arrived`, which does not cover the kernel's query |
| One delayed train cut a new link to 10 kB/s and ended its slow start for 10 s | In the first 8 rounds on a long path, a fast train restores the initial rate and the growth | `a_delayed_first_train_does_not_end_the_start_on_a_long_path` |

**Failed attempts.** Keeping every transfer on a relay that publishes only a small delay cut the throughput to a third at a lossy entry relay, and to a sixth at a narrow one: their statuses show no more than that. Hence the session measures its own rate, which `a_download_on_a_long_path_leaves_a_lossy_narrow_or_much_slower_relay` guards. Asking for the further bulk connections before the first is open did not shorten the pause of 2 to 3 s in the slow start.

**Rerun.** The download's duration, with both versions in turn on five CPUs. For the first 40 s, each process was stopped at random for a fifth of the time, for up to 60, 150 or 300 ms at once.

| Load | Version | Runs | Median | 90th percentile | Longest | 60 s or more |
|---|---|---|---|---|---|---|
| 12 copies at once | Before | 34 | 45 s | 59 s | Over 65 s | 3 |
| | After | 102 | 38 s | 46 s | 57 s, then 50 s | 0 |
| 18 copies, beside two test suites | Before | 34 | 65 s | Over 65 s | Over 65 s | 18 |
| | After | 36 | 52 s | Over 65 s | Over 65 s | 10 |

**Cost.** Keystrokes beside such a transfer keep the relay's extra delay. In the simulator, a download through an entry relay that stutters every 100 ms stays there, and delivers 29 MB instead of 35 MB in 52 s. A second stall just after a move can need two timeouts. The measured version lifted every such cap, which caused [limits-35](limits-35.md). At a plain policer, the keystrokes' p99 was 123 and 127 ms against 113 and 122 ms, on a busy machine.

## Still open

- At an RTT of 700 ms, a move still costs 5 to 6 s in the simulator at 20 Mbit/s ([kept-rate.md](../kept-rate.md)), which `rate_control::known_issues::a_move_on_a_long_path_keeps_the_rate` shows. 19 of the 102 runs made a planned move, against 30 of 34 before.
- The download still misses 60 s if the CPUs stay saturated throughout.
- In the run of 57 s, the entry link stayed at about 1 MB in flight for 30 s, with a pacer that allowed three times that. The limit was not found. It is about the short lane's largest window.
- A Linux kernel's counts now prevent a spurious cap, in place of its reversal. On other systems and behind a proxy, one can still be set.
