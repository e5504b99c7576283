# data-46: a reader that pauses for 2 s loses the data before a reset

Status: partly fixed

Found by a model tester of the fix for [data-37](bug-data-37.md), which caused it. cdf109b loses the same data.

**How it showed.** The reader got 129,000 of 250,000 bytes if it had finished an upload and half-closed, or uploaded while consuming 1 kB/s through a buffer of 8 KiB, or paused for 8 s while it sent heartbeats or was blocked in a write.

**Cause.** A full send buffer counted as a blocked write even after the FIN, and the timeout assumed that an application processes 10 kB/s.

**Fix.** A half-closed application is no writer. The assumed rate is 250 bytes a second, so one read of 8 KiB gives the full 30 s.

**What remains.** The last two cases, before the application has read 7 kB. Until it reads, it is the writer of data-37, and one of the two must lose. So is an application whose last write filled its send buffer and that has not half-closed.

**Failed attempts.** None.

**Test.** `interfaces::tunnels::data_that_precedes_a_reset_waits_for_a_reader_whose_upload_has_ended` and `paused_reader_keeps_its_data_after_one_write_or_a_large_read` of `stream::flush`. The first was seen to fail without the fix. `tunnels::known_issues` shows what remains.

**Rerun.** `paused_reader.py`, once: `finished` and `buffered` get all 250,000 bytes, and `heartbeat` and `upload` still fail.

**Cost.** A writer that has read 7 kB waits 30 s for the reset again.
