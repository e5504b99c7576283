# data-41: two uploads to a rate-limited service took over 25 s

Status: fixed

Found by a model tester of the connector, whose load script a model ran after the fixes. The fault was the script's, and Weir is unchanged.

**How it showed.** One run of `connector/fault_load.py` reported 2 of 6,379 streams as stuck. Both uploaded about 3 MB to the service with a `rate_limit`, and had delivered nearly all of it.

**Cause.** The script called a stream stuck when one `recv` took 25 s. An uploader's writes return once the buffers have its data, so that wait covers the whole upload. The load is a closed loop that offers more than 40 Mbit/s, and its tasks therefore collect on large transfers of the limited service. A client's third of 5 MB/s, shared by 14 streams, moves 3 MB in 25 s. The default seed can end with both connectors at that limit.

A copy that recorded each stream's progress found the slowest stream at 6 to 12 s with the defaults, and at 17 s with the lowest limit at every reload. With `tasks=90 duration=64`, 2 of 3 runs failed as the first had. Their stuck streams moved about 100 kB/s, and those that were printed never paused for 0.6 s. While one run's backlog drained, the service received 5.0 MB in each second, which is its limit. No stream of 15 runs paused for 7 s. The first run's logs were not kept, so the match with it is by symptom.

**Fix.** In the script, a wait for a stream of the limited service continues beyond 25 s while that stream has delivered a byte in the last 5 s. Other streams keep their limit, and so does one that has stopped.

**Failed attempts.** The limiter was read for a lost wakeup at a reload or a move between workers, and none was found. Three runs with about 20 reloads a second passed.

**Test.** The corrected script. It reports 32 stuck streams for a build whose limiter wakes nobody at a reload.

**Rerun.** With `tasks=90 duration=64`, 3 of 3 runs hold.

**Cost.** None.
