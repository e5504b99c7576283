# assumptions-2: a restart, or a reset connection, ends a login

Status: fixed

Found by a model tester.

**How it showed.** As [identity-26](identity-26.md). A renewal that moved to another replica also used its refresh token twice.

**Cause.** The lock of a device's renewals was per process.

**Fix.** On PostgreSQL a replica takes a lease on the device. It is a row of `login_sessions`, so no migration stops a replica of the previous release from starting.

**Test.** `login::renewal_that_moves_to_another_replica_uses_no_token_twice`, in weir-controller.

**Cost.** Two more writes for each such renewal. After a replica is killed in one, that device waits up to 20 s.
