# clients-21: one silent zone blocked all SRV and TXT answers of a site

Status: fixed

**Found by** a model tester, on real processes. With 15 queries a second for a zone that did not answer, those for a sound zone took 6 to 17 s, and then failed.

**Cause.** All record queries waited for one semaphore of 64, and each of the silent ones held it for 10 s.

**Fix.** The semaphore is gone. Record queries count in the limit of address lookups, which gives each entry of `hosts` at most two thirds of what the others leave.

**Failed first.** Records and addresses of one wildcard shared a count. A second tester's 80 queries a second for a silent subzone then refused half of the opens of its sound names.

**Test.** `record_queries_that_do_not_end_leave_threads_for_other_zones`.
