# failover-31: seven simulator seeds break the failure promises

Status: fixed

Found by a model tester that ran 100,000 fresh seeds.

| Seeds | Cause | Fix |
|---|---|---|
| 7210188 | A relay hung 126 ms after a planned move. The old subflow had not answered its last probe, so its loss counted as a break 2 s later | Once the connector has acknowledged a planned move, the old subflow's loss interrupts nothing |
| 7245056 | The session left a silent entry, whose link then went back to the idle heartbeat. The break was found after 4.3 s, too late to tell the connector | A link is watched until the subflow that the session left is released |
| 7228606, 7245678, 7247124, 7276798, 124014 | Not traced one by one | They pass since [the new rule for resets](failover-1.md). Any change also shifts a seed's timing, so this is weaker evidence |

**Test.** All seven are in `seeds::scenarios_that_once_failed_keep_every_promise`. The first two failed just before their fixes.

**Cost.** A few more heartbeats after a move.
