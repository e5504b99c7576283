# data-13: a reader that never pauses loses data before a reset

Status: fixed

**Found by.** Model testers of streams, connector and history.

**Symptom.** Up to 2 MB were dropped in a 4 s outage, under `rate_limit`, or on an upgraded HTTP connection.

**Cause.** The sender ended a flush after 2 s without a confirmation. It cannot tell a stopped reader from an outage, a limit or a full log. The HTTP proxy had a second such timer.

**Fix.** The sender has no timer, except beside an older receiver ([data-35](data-35.md)). The receiver counts only checks at which its application's socket has data and accepts none. A first version kept 2 s plus three times the reader's longest recent pause, and that still cut a reader in its first pause. A kernel shows no read of a 10 kB/s reader for up to 12 s, so real sockets get 30 s instead of 2. An exception for blocked writers caused [data-36](data-36.md). The proxy's timer went with [data-2](data-2.md).

The documented exception is narrower, and cannot go entirely. A reader that has stopped for good looks like one that has paused. Waiting for it would hide the reset from its application and leak the stream, and a writer that reads only after its write would hang.

**Test.** `endpoints::resets` in the simulator and `data_that_precedes_a_reset_waits_for_a_reader_that_pauses`. Those for the outage, the stepwise reader and the pause failed before the fix. The simulator's sockets show every read, so they keep 2 s.

**Rerun.** `streams/flush_outage.py`, `connector/rate_limit_reset.py` and `history/upgrade_data_before_reset.py` held. `connector/rate_limit_reset.py` later ended with a harness error, and the script is wrong: it calls `shutdown` 0.1 s after its request, the reply and the reset now arrive before that, and Linux answers `ENOTCONN`. A copy that accepts this one error, with the same check, gets 10 of 10 replies, and 0 of 10 on cdf109b.

**Cost.** An application that neither reads nor visibly writes sees the reset after 30 s to 2 minutes, and its stream keeps its window that long ([data-37](data-37.md)).
