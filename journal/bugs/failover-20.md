# failover-20: an accepted stream is reset 30 s into an outage

Status: fixed

**Found by** a model tester of streams. The outage began between the `Open` and its answer.

**Cause.** The open timeout kept running.

**Fix.** The timeout of an `Open` that has left restarts while its session is interrupted, and every open timeout restarts after a suspension.

**Test.** The simulator's `routing::a_stream_survives_an_outage_between_its_open_and_the_answer` fails without the fix.

**Rerun.** `streams/outage_during_open.py` holds: answered after 41.9 s.

**Cost.** Such a stream fails when its session does, not after 30 s.
