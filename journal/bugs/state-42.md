# state-42: enrollments over a slow database link delay a revocation

Status: fixed

Found by a model tester of the fixes.

**How it showed.** With 40,000 names and 10 Mbit/s to PostgreSQL, 30 enrollments took 27 s, against 2.1 s with cdf109b. At 3 Mbit/s a revocation beside them took 9.2 s. Each figure is from one run.

**Cause.** Since [access-7](access-7.md), each batch of enrollments signs a directory. Every directory was sent whole under the write lock, and each other replica read it whole.

**Fix.** The writer sends a binary patch, which PostgreSQL applies to the stored value, and checks the result's hash. It also stores the directory's delta, which the other replicas read. They read the whole value if the deltas do not verify, as after a write of an earlier release.

**Failed attempts.** None. Storing only deltas was rejected: a running replica of an earlier release would read a stale directory and sign over it.

**Test.** `database_link::enrollments_and_revocations_do_not_send_the_whole_directory_over_the_link` of weir-controller, which fails without the fix. It checks no latency, so a second model found it less strict than the script. `database_traffic::revocations_beside_enrollments_keep_their_deadline` has the script's 40,000 names, 3 Mbit/s and 30 enrollments. It requires that each revocation, through either replica, takes less than 5 s, and that all the writes together need less than 5 s of the link. It fails without the fix too.

**Rerun.** `enrollment_faults.py` holds. The revocation took 0.5 s at 3 Mbit/s and 0.9 s at 10, where the 30 enrollments took 11 s, in batches of one a second (one run each). `rolling_upgrade_under_load.py` holds beside cdf109b.

**Cost.** Migration 0010, and one more statement for each directory. The server still writes the whole value to its disk and its standby.
