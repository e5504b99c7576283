# lead-1-stopped-upload: an upload behind a policer stops for good

Status: fixed

**Found by.** A model tester of review, in 2 of 3 ten-minute runs.

**Symptom.** No byte arrived, and nothing was reset. In the simulator, 4 of 60 ten-minute uploads behind a 2 Mbit/s policer with 0.3 or 0.9% loss stopped in the same way.

**Cause.** When one report covered a link's last data records and a keepalive behind them, the keepalive counted as the newest. It has no offset, so the rate controller kept the data in flight and waited for a report that had come. The session had nothing unacknowledged, so it saw no stall.

**Fix.** The newest record is the one with the highest offset. Two earlier guesses were wrong. Ignoring lost keepalives, the cause of failover-9, left three of the four stops. The second found another wait without an end: the rest of an `Ack` that crossed the end of a body was sent only with later traffic. The preferred subflow now sends every stream signal. The simulator's new check of waits also found that a joining circuit did not wake waiting signals.

**Test.** `a_keepalive_does_not_hide_the_records_that_its_report_adds` and `every_ack_of_a_burst_arrives_without_further_traffic` failed before their fixes.

**Rerun.** None of the 60 simulated uploads stops for more than a second. Six ten-minute runs of `review/lost_keepalive.py` with an unlimited sender did not stop even before the fix, so only the simulator ties this cause to the original runs.

**Cost.** None expected.
