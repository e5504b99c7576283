# operator-9: a `VACUUM` beside a restart takes both replicas down

Status: fixed

Found by a model tester.

**How it showed.** After 76 s all 16 connections waited for a lock, and revocations failed.

**Cause.** See [control-2](control-2.md).

**Fix.** The same.

**Test.** The two `access::replica_that_freezes_*` tests, which query the record while a writer holds its locks.
