# failover-60: streams are lost after successive failures among five relays

Status: fixed

Found by the project's promise check, in one run of `successive_failures_5`.

**Cause.** A build that stalls at a hung relay also extends the penalties of the relays on its way, to as much as 40 s. When every relay has a penalty, the one with the shortest is tried.
A later report that a relay is unreachable gives 20 s, so the failed relay looked better than the healthy ones, and each new build took it again.

**Fix.** Such a report first shortens all other penalties to at most 17 s.

**Test.** `failure::roaming::a_stream_resumes_on_the_last_three_relays_after_successive_failures` in the simulator fails on 20 of its 135 seeds without the fix.

**Cost.** None known.
