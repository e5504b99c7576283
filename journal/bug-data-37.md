# data-37: a reset takes 31 s to reach an application that writes and does not read

Status: open

**Found by.** A model tester of the fix for [data-13](bug-data-13.md), whose cost it is.

**Symptom.** The application's writes succeed, or block, for 31 s after the far reset. cdf109b takes 2 s. It needs more unread data than the application's receive buffer holds; otherwise the reset passes at once.

**Cause.** The flush timeout of 30 s, which docs/promises.md now states.

**Conflict.** No fix keeps the data as well:

- TCP can fail a peer's write only with an RST, which discards all that the peer's kernel has not accepted.
- Until its kernel reopens the window, a reader is indistinguishable from an application that never reads. `flush_cases.py control=1 write_size=10` and `mode=duplex write_size=10` write the same bytes. The first requires a reset within 10 s. The second reads 10 kB/s, and its kernel accepted the last byte after 11.4 s, so that reset would have cut it.

The data has priority, so the delay stays.

**Failed attempts.** Taking a blocked write as evidence that nothing reads caused [data-36](bug-data-36.md). Asking `sock_diag` for the application's receive queue was considered and not built: it works only on Linux and in the same network namespace, and would still cut a steady reader that fills its own buffer every few seconds.

**Test.** `known_issues::reset_behind_unread_data_fails_a_write_promptly` is expected to fail, and `a_reader_that_pauses_gets_all_data_at_any_upload_rate` shows the other side. Two new tests bound the delay. `reset_reaches_a_writer_that_never_reads_after_the_flush_timeout` allows real processes 45 s in each direction. `two_thousand_streams_aborted_while_stalled_leak_nothing_with_coarse_progress` runs the simulator's leak check with the timeout of real sockets.

**Rerun.** `flush_cases.py control=1 write_size=10`: 31.1 s, unchanged.

**Cost.** None beyond that of data-13 and data-36.
