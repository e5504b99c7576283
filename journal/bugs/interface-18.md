# interface-18: a replica without its database makes `status` call a serving site offline

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A connector that had enrolled through the healthy replica was still `offline` 20 s later.

**Cause.** The other replica refused its reports as `NotListed` from a stale directory, and that refusal is final.

**Fix.** A replica refuses a report only after it has read the database and caught up. Otherwise the error is transient, and the node tries the next replica.

**Failed attempts.** None.

**Test.** `database_link::replica_without_its_database_leaves_a_new_nodes_report_to_the_other` of weir-controller, which fails without the fix.

**Rerun.** `replica_without_database.py` holds.

**Cost.** None expected; not measured.
