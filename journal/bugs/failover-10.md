# failover-10: a failover waits for a large directory update

Status: fixed

Found by a model tester of relay. At 256 kbit/s, a relay's crash reset half of the streams.

**Cause.** Each entry relay put the whole update ahead of the statuses that a build waits for, unpaced, on the interactive connection.

**Fix.** An answer leaves out an update above 8 KiB. The client asks one entry relay at a time for it, in `Update` frames within a window
that follows the link's rate, and another if that one stalls. Builds go on with the directory that the client has, but such an answer makes
no refusal final.

**Tests.** The simulator's `failure::large_update`, which fails without the fix.

**Reruns.** `relay/failover_behind_directory.py`: no reset, and a longest pause of 2.0 s. With `signal=SIGTERM relays=5 services=2400`: no
report.

**Cost.** Two frames and one trailing field, which cdf109b skips; the fix needs both the client and its relay. A large update takes a few
more round trips.
