# data-37: a reset takes 31 s to reach an application that writes and does not read

Status: partly fixed

**Found by.** A model tester of the fix for [data-13](data-13.md), whose cost it was.

**Symptom.** The application's writes succeed, or block, for 31 s after the far reset, and for up to 2 minutes if it has read before. cdf109b takes 2 to 3 s. It needs more unread data than the application's receive buffer holds.

**Cause.** Only an RST fails a write, and it discards what the application's kernel has not accepted. Plain TCP meets both demands because all acknowledged data is already in the reader's kernel. Weir's ends acknowledge more than that kernel accepts, and nothing lets a sender enlarge it. A writer that never reads and one that reads after a pause look the same until that read. So one must lose, and the data has priority.

**Fix.** `weir connect` on pipes can fail its input and keep its output, and does ([data-46](data-46.md)). So does a library stream, whose write fails at the first check after the reset, within 0.5 s. Sockets have no fix.

**Failed attempts.** A timeout of 2 s for a blocked writer caused [data-36](data-36.md). The same for a writer whose socket showed no read in `sock_diag` caused data-46, and was removed. Only the observation of reads remains, each of which restarts the timeout. Discarding the application's input, so that it finishes its write and then reads, was rejected: a writer that then closes would never see an error.

**Test.** `interfaces::tunnels::known_issues::reset_behind_unread_data_fails_a_write_promptly` and `interfaces::known_issues::reset_behind_unread_data_is_visible_to_a_poll` are expected to fail. `tunnels::reset_reaches_a_writer_that_never_reads_after_the_flush_timeout` checks that the reset comes, and `commands::connect_fails_a_write_after_a_reset_and_keeps_the_unread_data` and `library::write_fails_after_a_reset_and_the_unread_data_stays_readable` the fixed parts.

**Rerun.** The tester's script is lost. The expected failures have its case.

**Cost.** One `sock_diag` query at each check of a stream whose reset waits; not measured. As with TCP, a library user that drops its stream at the write's error does not get the unread data.
