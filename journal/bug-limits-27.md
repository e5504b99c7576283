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

**Still open.** The last cause: at an RTT of 700 ms, each move costs 9 to 12 s, which `rate_control::known_issues::a_move_on_a_long_path_keeps_the_rate` shows. Under load, a new link's rate also sometimes falls from 40 to between 5 and 13 kB/s, probably after a delayed first train, which costs 5 to 10 s.

**Failed attempts.** Requiring a planned move to gain against the measured RTT changed nothing that a test could show: a degraded relay also asks its circuits to leave. Ignoring a spike of 200 ms on a path with a much longer RTT made `streams_on_a_busy_narrowband_link_resume_within_5_seconds` fail, and was removed.

**Tests.** `rate_control::a_handover_to_a_long_path_is_not_taken_for_a_queue`, `rate_control::jitter_does_not_end_the_growth_on_a_long_path`, and two tests of losses in link/bulk/outbound.rs. All fail without the fix.

**Rerun.** The first test passed 19 of 20 runs beside a full CI run and other scenarios on the same five CPUs. That failure was not traced. The second passed 20 of 20 there, with random stops. With the removed rule for spikes, the first passed 24 of 24 runs beside 12 busy loops, in 41 to 50 s, while the old code failed 1 of 16. With random stops at a load average of 119 on 32 CPUs, both failed 6 of 6.

**Cost.** A loss can be noticed one report later, and on a long path a connection's first one half an RTT later. Growth there can overshoot by an eighth of the rate. With 60 ms of jitter after a handover, an earlier version's simulated download took 80 s instead of 55 s, because the link no longer competes by mistake.
