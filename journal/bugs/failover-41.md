# failover-41: a replica whose database is silent delays a renewal by 22 s

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** With 12 relays, a laptop with an expired credential had no access for 22 s, although the other replica was healthy.

**Cause.** The renewal queued for the replica's lock behind every poll, and each poll held it for a connect timeout.

**Fix.** When the lock's holder fails to connect, all callers in the queue are refused as unavailable, and so are later ones that would have to queue, until a connection opens. They then try another replica.

**Failed attempts.** None.

**Test.** `database_link::renewal_does_not_wait_for_a_connect_timeout_of_each_earlier_request` of weir-controller, which fails without the fix.

**Rerun.** `replica_without_database.py case=renewal` holds with 12 and 24 relays: access after 0.1 s.

**Cost.** With a single replica, a request that arrives over 5 s into a database outage fails at once instead of queueing.
