# access-26: a new replica takes running 0.1.0 nodes for stopped ones

Status: fixed

Found by a model tester of the fixes.

**How it showed.** Just after its start, a replica published a name with an apostrophe, and the next revocation had no effect on 0.1.0 nodes.

**Cause.** The fix of [access-23](access-23.md) counted only the polls that this process had seen.

**Fix.** A PostgreSQL replica counts every node during its first 30 s. A SQLite controller, which has no other replica, waits until it has run for 3 s.

**Failed attempts.** None.

**Test.** `compatibility::node_that_has_not_polled_a_new_controller_yet_counts_as_running` and, for PostgreSQL, `node_that_may_poll_another_replica_counts_as_running` of weir-controller. Both fail without the fix's two delays.

**Rerun.** The tester's `revocation_at_second_replica.py` holds.

**Cost.** While a node has never reported, such a name cannot be changed in a replica's first 30 s.
