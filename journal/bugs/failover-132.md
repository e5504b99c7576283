# failover-132: after an outage, a light stream lags beside downloads

Status: fixed

Found by a model tester of the fix for [failover-123](failover-123.md), which caused it.

**How it showed.** After an outage, a stream of 4 kB/s lagged by 12 to 21 s beside downloads.

**Cause.** That fix moved the stream's backlog to the paced lanes, and it stayed on the bulk lane.

**Fix.** That fix was undone.

**Failed attempts.** None.

**Test.** The simulator's `failure::roaming::a_stream_of_small_writes_beside_downloads_clears_its_backlog_after_an_outage` fails if that fix is applied again.
