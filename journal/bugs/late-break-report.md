# late-break-report: lost credit frames delay the report of a break

Status: fixed for lost credit

Simulator seeds 910080463 and 910087951 fail with `no report of the far end's break`. Both ends do report the break, the connector 8.6 s and 5.9 s after the client.

**Cause.** Both seeds drop, repeat or delay 60% of the credit frames for 12 s, and mark one server's CPU as overloaded, under which `Blocked` is repeated only every 5 s. In 910080463, the client's interactive lanes, which carry its `Break`, wait for credit until a `Blocked` arrives at 11.8 s. 910087951 has the same faults and symptom, and was not traced further. A TLS connection loses no single frame.

**The checker's message is wrong.** `has_missed_break` takes the connector's late report for a new break, and looks only 5 s back for the client's. Faults extend its deadline, but not that interval. It is unchanged.

**Fix.** The longer interval applies only to paced lanes, of which thousands wait behind a full CPU. An interactive lane is rarely out of credit, so its probes cost little.

**Other late reports.** Five of 90,000 fresh seeds had this message before the fix, and two still do. In 930084575 a relay carries 64 kbit/s, and in 1000930067201 the client's link 128 kbit/s.
The connector reports 7.8 s after the client in the first, and 5 s after the client's resumption in the second. Their queues were not traced.

**Test.** `failure::breaks::a_saturated_node_asks_for_the_lost_credit_of_an_interactive_lane_each_second` in the simulator. Both seeds already passed before the fix, by a change of timing. `known_issues::the_far_end_reports_a_break_within_5_seconds_behind_a_relay_of_64_kbit_s` has seed 930084575, which fails at afa9a0df.
