# failover-126: a replica that freezes in a renewal delays it by 30 s

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** In `rotation_beside_failed_replica.py fault=freezes`, one of two replicas got SIGSTOP while it wrote the first renewal after `rotate-key`. After `retire-keys --force`, an open stream was reset.

**Cause.** A frozen replica and a slow one were both silent, so a node had to wait out the 25 s that a slow one may take.

**Fix.** A controller sends a heartbeat byte each second while it works on an enrollment, a renewal or a fetch. After 3 s of silence, plus the time that the dial took, the node tries the next replica. If none of the others answers, it returns to the silent ones with the full timeout, since its own link may have stalled.

| Option | Why not |
|---|---|
| A shorter timeout | Nodes would abandon queued renewals on every replica |
| A second request beside the first | It doubles the load of a slow database, and a large reply on a slow link |

A replica that freezes while it holds PostgreSQL's write lock still delays the others by 10 s, until the database ends its transaction.

**Test.** `renewal::renewal_leaves_a_replica_that_freezes_after_its_handshake` of weir-controller was an expected failure. `renewal::renewal_returns_to_a_silent_replica_if_no_other_answers` and `http_connection::tests` cover the rest.

**Cost.** About 30 bytes a second for a request that takes longer than one.
