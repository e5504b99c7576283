# state-42: enrollments over a slow database link delay a revocation

Status: open

Found by a model tester of the fixes.

**How it showed.** With 40,000 names and 10 Mbit/s to PostgreSQL, 30 enrollments took 27 s, against 2.1 s with cdf109b. At 3 Mbit/s a revocation beside them took 9.2 s. Each figure is from one run.

**Cause.** Since [access-7](bug-access-7.md), each batch of enrollments writes the whole directory.

**Fix.** None. The fix of access-7 stays, because without it a leaver keeps access.

**Failed attempts.** None was tried. Storing deltas of the directory would remove the cause.

**Test.** `state-42` of `tests/known-issues`, which is expected to fail.

**Rerun.** The script still fails.

**Cost.** None.
