# failover-132: after an outage, a light stream lags beside downloads

Status: fixed

Found by a model tester of the fix for [failover-123](failover-123.md), which caused it.

**How it showed.** After an outage, a stream of 4 kB/s lagged by 12 to 21 s beside downloads.

**Cause.** That fix moved the stream's backlog to the paced lanes, and it stayed on the bulk lane.

**Fix.** That fix was undone.

**Failed attempts.** None.

**Test.** The simulator's `failure::roaming::a_stream_of_small_writes_beside_downloads_clears_its_backlog_after_an_outage` fails if that fix is applied again.

**With [leases](../leases.md).** It is back, because a connector stops reading a parked stream. After 17 s without its client, the stream's 68 kB are read at once and stay on the bulk lane, where 12 downloads leave it less than its rate: 15 s later it is 86 kB behind. Reading on would let a parked session's memory grow, and restores failover-123. Reading up to 4 KiB keeps keystroke echoes on the interactive lane, and does not help this stream.

**With [lanes by backlog](../lanes.md).** A stream without a backlog keeps its right to the short lane, and downloads leave that lane after one turn. The test passes on all four seeds.
