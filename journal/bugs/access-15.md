# access-15: a read-only command aborts a healthy replica's revocation

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** With 40,000 names and 10 Mbit/s to PostgreSQL, every `revoke` failed while `admin nodes` repeated each second.

**Cause.** A command that waited for the write lock ended any write whose server process had waited 1 s for its client. That is also the state of a process that receives a large statement. Read-only commands took the lock too, to record their admin.

**Fix.** During a write, a replica sends a heartbeat with the server's process id on another connection, every 250 ms. A write is preempted after 1 s only if its heartbeats have stopped too, and otherwise after 10 s on one statement. A recorded admin takes no write lock.

**Failed attempts.** None.

**Test.** `database_link::other_commands_do_not_abort_a_slow_write` of weir-controller, which fails without the fix.

**Rerun.** `read_aborts_revocation.py` holds at 10 Mbit/s, and at 3 Mbit/s with `status`. `operator/frozen_replica_blocks_enrollment.py` still holds.

**Cost.** One more database connection for each replica. If only the writing connection goes silent, commands wait 10 s instead of 1 s. A replica of cdf109b ignores the heartbeats until it is upgraded.
