# operator-6: a replica with a slow clock expires the directory

Status: fixed

Found by a model tester.

**How it showed.** One replica started 8 days behind, and every stream was reset.

**Cause.** It signed its own time plus `directory_lifetime`.

**Fix.** A directory is never dated before its predecessor.

**Cost.** After a clock has been ahead, directories last that much longer until real time reaches it.

**Test.** `recovery_tests::replica_with_a_slow_clock_signs_no_directory_that_expires_sooner`.
