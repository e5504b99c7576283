# operator2-3: a replica judges only the relays that poll it

Status: fixed

Found by a model tester.

**How it showed.** A replica that no relay polled answered every SCIM deactivation with 503, although all relays had it. Behind a balancer, a third of the `status` commands missed a relay that could not write its log.

**Cause.** The wait for the own polls gave up at once without a polling relay, which also ended the wait for the other replicas. Unwritable copies were known only in memory.

**Fix.** While any relay has a recent report, a replica on PostgreSQL waits the full 3 s for the others, and otherwise reads their table once. Each replica stores the unwritable copies that it sees once a second, and a row counts for 4 s.

**Cost.** For 30 s after the last relay has stopped, an unconfirmed command takes 3 s.

**Test.** `quorum::replica_that_no_relay_polls_confirms_a_command_and_lists_an_unwritable_copy`.
