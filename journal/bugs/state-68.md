# state-68: a replica that freezes during its start keeps every other from starting

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** One replica got SIGSTOP while it checked the schema. Another one restarted and never became ready, so `revoke` failed.

**Cause.** The migration holds an advisory lock of PostgreSQL outside any transaction. Neither the server's timeout nor the preemption of stalled writes covered it.

**Fix.** A replica ends the session of another that holds the lock and has been silent for 10 s. It now looks for such sessions, and for stalled writes, during its own migration too.

**Failed attempts.** None.

**Test.** `database_link::replica_starts_beside_one_that_froze_in_its_migration` of weir-controller, which fails without the fix.

**Rerun.** `frozen_replica_start.py` holds: the replica is ready after 11 s.

**Cost.** The frozen replica has lost its connection when it resumes, so that start fails.
