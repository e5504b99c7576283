# failover-58: one degraded relay resets streams although a path exists

Status: fixed

A model found it with `weir-sim explore`, in 2 of 100,000 fresh seeds, both with four relays.

**Causes and fixes.** In seed 50093760, an entry that was losing its connections listed a healthy relay as unreachable. The client did not record who had said so,
and counted two failed relays. It now records the reporter, whose own failure explains the report.

In seed 50045340, a lossy last relay reported the connector as lost to a build whose `Create` had not arrived. The connector announced its survival only after losing a link with circuits.
It now does so after any link's failure.

**Test.** Both seeds are in `seeds::scenarios_that_once_failed_keep_every_promise`, and failed before their fixes.

**Cost.** A connector also signs two statuses when a link without circuits fails.
