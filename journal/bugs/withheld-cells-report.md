# withheld-cells-report: a relay that passes no cells is reported after 10 s

Status: a documented limit

**Found by** the run at full size, in which a throttled relay caused 63 interruptions for `timeout`, over 10 s after its throttling began.

**Cause.** The relay's links answered their heartbeats, so only the subflow's timeout found it. That is 10 s, because a queue that all paths share must not cause a report.

**Failed.** A report 4 s after the unanswered message, once the session had left the subflow for one that answers. It reported withheld cells within 5 s at each hop. But a relay at its `bandwidth_limit`
starves a circuit for as long, so Weir's own queue then interrupted streams without a fault in `shares::a_greedy_client_gets_one_share_of_a_bandwidth_limit`. The streams have moved long before either time, so the earlier report gains little.

**Not a late report.** That run's p99 of 12.6 s counts from the start of the throttling, also for a link that went silent only later. In 40 simulated throttlings to between 32 and 500 kbit/s, with 13 clients,
three had a first report after 5 s, at most 5.9 s. The latest of each named a lost link, and all three were at 500 kbit/s.

**Test.** `integrity::withheld_cells_are_reported_after_10_s_on_a_saturated_path` in the simulator.
