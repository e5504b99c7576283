# scale-7: behind relays with a full CPU, transfers get no byte for seconds

Status: partly fixed

Found by a model tester.

**How it showed.** 2,000 clients had one transfer each through eight relays on one CPU. Without a fault, 1,034 uploads paused for over 5 s, and the longest for 13.6 s.

| Cause | Fix | Test in `weir-proto` |
|---|---|---|
| Turns of link credit had 128 KiB however many clients waited | They follow the rate of grants, down to 16 KiB, and a link that has waited 2 s gets one beyond the limit | `every_link_gets_a_turn_within_max_wait_and_turns_shrink_only_as_needed` |
| A link's cycle took a 50th of a second for each account, and at least 8 KiB | Turns follow the number of waiting accounts, down to one chunk | None of its own |
| An account repaid its short lane's 104 KiB by skipping a dozen cycles | It sends a quantum once a second meanwhile | `an_account_in_debt_sends_in_every_second_behind_a_saturated_cpu_and_still_repays` |
| A short lane's lead was a second of the whole link's rate, so its bulk lane looked stalled | It is a second of the account's share | None of its own |
| The pacer repaid a long burst at the rate of the next report, which can be a tenth, and no report could follow | A change of rate extends the wait to at most 1 s | `no_change_of_rate_stops_a_link_with_long_bursts_for_2_seconds` |
| One pause of the receiver within a burst shortened all bursts, and with them the delay that counts as the CPU's. Single links between relays then fell to 2 kB/s for each account | A burst's span counts as at most 6 ms while a CPU is saturated | `pauses_of_a_saturated_receiver_do_not_shorten_bursts_and_a_slow_path_does` |

The simulator has `every_upload_behind_congested_relays_progresses_in_each_cycle_of_turns`. [The journal](../round-priorities.md#a-bound-on-the-cycle) has each change's figures.

**Still open.** Links between relays still get very unequal rates, since each takes a different part of the CPU's delay for a queue. A session that moves onto a slow one first repeats
up to 160 KiB that have already arrived. No test in CI shows this: the simulator has no model of a CPU, and real processes need a minute on three idle cores.

**Cost.** Shorter turns need more acknowledgements. At a share of 10 kB/s, goodput was between equal and a third lower than before, with much noise.
