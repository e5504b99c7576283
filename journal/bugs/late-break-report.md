# late-break-report: lost credit frames delay the report of a break

Status: open

Simulator seeds 910080463 and 910087951 fail with `no report of the far end's break`. Both ends do report the break, the connector 8.6 s and 5.9 s after the client.

**Cause.** Both seeds drop, repeat or delay 60% of the credit frames for 12 s, and mark one server's CPU as overloaded, under which `Blocked` is repeated only every 5 s. In 910080463, the client's interactive lanes, which carry its `Break`, wait for credit until a `Blocked` arrives at 11.8 s. 910087951 has the same faults and symptom, and was not traced further. A TLS connection loses no single frame.

**The checker's message is wrong.** `has_missed_break` takes the connector's late report for a new break, and looks only 5 s back for the client's. Faults extend its deadline, but not that interval. It is unchanged, and no fix was attempted.

**Test.** `known_issues::lost_credit_frames_delay_no_break_report` in the simulator.
