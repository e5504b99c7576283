# operator2-1: a backup from while a connector of 0.3.0 was stopped hides its later processes

Status: fixed

Found by a model tester.

**How it showed.** After the restoration, the time from the dump to the connector's upgrade had no row and no gap.

**Cause.** 0.3.0 does not report since when no other process has run, so the time after its clean stop counted as covered. Only the time before the first known process was doubted after a restoration.

**Fix.** The time between any two processes is a gap if the first stopped before a restoration, or if the second's first entries are lost.

**Cost.** After a restoration, each earlier downtime of a connector of 0.3.0 is a gap, since the record does not show which processes the dump had.

**Test.** `access::restoration_leaves_a_gap_after_a_stopped_process_of_version_0_3_0`.
