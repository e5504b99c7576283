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

## A link that collapsed

In three of nine runs of uploads before the next fix, 168 to 509 transfers paused for over 5 s, the longest for 24 to 30 s. A trace of one found a single link between relays at 5 to 75 kB/s for 30 s,
with 190 accounts and no queue of its own, while its neighbors carried 2 to 12 MB/s.

That is the rate of the [law for crowded routers](../crowded-links.md), which starts at one loss behind 100 ms of delay. A saturated CPU gives both, and its delay does not fall with the link's rate. Later traces
showed the law starting 1 to 6 times in each run on loopback. They did not catch it on a link between relays, so its part in that collapse is inferred. Behind a saturated CPU only lasting loss now starts or
keeps it. It can still start between two reports of saturation, 19 times in one run, and ends with the next. The test is `only_lasting_loss_shows_a_crowd_behind_a_saturated_cpu`.

2,000 transfers for 30 s through eight relays on one CPU, on a machine with a load average of 80 to 140. One build had all variants behind switches.

| Uploads | Runs | Mbit/s | Median of the longest pauses, s | Paused for over 5 s | Longest, s |
|---|---|---|---|---|---|
| Turns of a fixed size, as at first | 3 | 648, 651, 716 | 4.0 to 4.4 | 403, 509, 226 | 6.7, 23.6, 7.0 |
| Turns that shrink | 6 | 555 to 638, and 415 and 469 in a collapse | 1.9 to 2.4 | 0, 417, 168, 0, 0, 4 | 4.9, 30.0, 27.1, 4.6, 4.0, 6.1 |
| **Also no crowd from a single loss** | 3 | 598, 539, 686 | 2.0 to 2.2 | 0, 0, 0 | 5.0, 4.4, 4.7 |

Of the downloads, 9 and 10 paused for over 5 s, up to 13.7 s, and with that change 2, up to 8.8 s, in one run. Three runs cannot show that the collapse is gone.

**Cost.** Turns that shrink cost about a tenth of the upload rate, since they need more acknowledgements. At a share of 10 kB/s it was up to a third. Clients behind a crowded router get their law only
after lasting loss while their relay is saturated.

## Still open

A few transfers still pause for 5 to 9 s, mostly in the first 15 s, while the relays also build 100 to 500 hops a second and carry a third of their later rate. In the traces each was a bulk lane
that waited for its turn or for lane credit on a link between relays. Each of four hops has a cycle of 1 to 2 s, and nothing bounds their sum.

**Test.** `saturated_relay.py` of tests/known-issues bounds the median transfer's longest pause at 5 s. It is 2 s there, and the longest of any is 4.9 to 5.2 s.
