# failover-126: a replica that freezes in a renewal delays it by 30 s

Status: open

Found by a model tester of the operator's tools.

**How it showed.** In `rotation_beside_failed_replica.py fault=freezes`, one of two replicas got SIGSTOP while it wrote the first renewal after `rotate-key`. After `retire-keys --force`, an open stream was reset.

**Cause.** A renewal moves to another replica only after `RENEW_TIMEOUT`, once the first has completed its handshake.

**No fix was tried.** It needs a second request beside the first, which must not double a large reply on a slow link or the load of a slow controller. A shorter `RENEW_TIMEOUT` is no safe substitute: a controller may take 25 s (`NODE_REQUEST_TIMEOUT`), so a node would abandon queued renewals on every replica. The frozen write would still delay it by 10 s. `retire-keys` without `--force` refuses until all have renewed.

**Test.** `known_issues::renewal_leaves_a_replica_that_freezes_after_its_handshake` of weir-controller is an expected failure.
