# spool-flood: one client's refused opens fill the spool

Status: fixed

Found by a model's review.

**How it showed.** By reading: without a controller, one client could make the connector drop everyone's entries.

**Cause.** No user had a share of the spool.

**Fix.** A user may fill as much as is still free. [The access record](../access-record.md) has the options.

**Test.** `spool::tests::flood_of_one_user_drops_no_entry_of_another_and_lies_within_the_gaps` of weir-endpoint.
