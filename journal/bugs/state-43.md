# state-43: the first `sync` after a restoration fails on a slow database link

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** With 40,000 enrollments of cdf109b and 3 Mbit/s to PostgreSQL, `sync` failed after 66 s, and a revocation beside it took 31 s. An `apply` that removes a group failed in the same way, and the catch-up took 13 s of the 15 s after which it starts again.

**Cause.** One transaction read every row and published every record. PostgreSQL ended it as idle after 10 s. `apply` read every row under the write lock too, and a merge every edit version.

**Fix.** `sync` reuses the rows of its plan, publishes the records in batches, and the cutoff last. `apply` counts the members before it takes the lock. A merge reads the technicians' edit versions only from the first version in which the branches differ.

**Failed attempts.** None.

**Test.** `database_traffic::no_write_after_a_restoration_holds_the_lock_while_all_rows_cross_the_link` of weir-controller, which fails without the fix.

**Rerun.** The finder's script is lost. In a new one, which gave the figures above, `sync` takes 97 s, `apply` 33 s and the catch-up 1 s, and no revocation beside them more than 3 s (one run each, of a debug build on a busy machine).

**Cost.** That `sync` signs up to 80 directories. The members that `apply` shows are counted just before its write.
