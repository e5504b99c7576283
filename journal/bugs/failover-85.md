# failover-85: a client never uses a nearer region that returns or is added

Status: fixed

Found by a model tester of the core.

**How it showed.** After a 50 s outage of the nearest region, or after its addition, a request took 924 ms for the remaining 165 s of the run, and about 35 ms from a restarted client.

**Cause.** A client measured the regions only at its start and after it had been offline. It gave up on a missing one after 42 s, and used the directory of that moment.

**Fix.** The measurement continues with the regions of the current directory that have no result, at intervals that double from 4 s to 60 s, each time with a new random choice of relays. A new measurement replaces the running one.

**Failed attempts.** None.

**Test.** `access::client_links_to_a_nearer_region_that_appears_after_its_start` of the network tests, which fails without the fix.

**Rerun.** The three modes of `nearest_region_unused.py` hold, with the short path after 15 to 33 s. Without the fix, `mode=added` and `mode=running` failed, and `mode=outage` passed its one run.

**Cost.** While a region is unreachable, each client tries two of its relays once a minute, also when idle.
