# control-2: a frozen replica takes the other one down

Status: fixed

Found by a model tester.

**How it showed.** One replica froze while it stored an access batch. After 45 to 100 s every revocation at the other failed. operator-9 had the same effect with a `VACUUM` beside a restart.

**Cause.** Each handler that timed out left its connection waiting for a lock, until the pool was empty. `CREATE INDEX IF NOT EXISTS` also waits for the table's writers, and ran after each start and each error.

**Fix.** `lock_timeout` is 3 s and `idle_in_transaction_session_timeout` 10 s. Each replica ends a replica's session that blocks another and has waited 10 s for its client, which covers a freeze within a statement. The schema runs only if an object is missing.

**Cost.** One query every 2 s for each replica. Statements fail during a dump's restoration instead of waiting for it.

**Test.** The two `access::replica_that_freezes_*` tests.
