# state-7: a replica that stops in a large read blocks the other

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** Enrollments failed for over 100 s, and then `revoke` did.

**Cause.** PostgreSQL's idle timeout does not apply to a backend that is sending rows. Only admin commands terminated it, through a pool that abandoned lock waits had filled.

**Fix.** The maintenance terminates a holder of the write lock that has been stalled for 10 s. The terminating statement has a connection of its own.

**Failed attempts.** None.

**Test.** `replicas::replica_that_stops_reading_rows_under_the_write_lock_blocks_no_enrollment` of weir-controller, which fails without the fix.

**Rerun.** `operator/frozen_replica_blocks_enrollment.py` holds.

**Cost.** One more database connection for each replica, opened on demand.
