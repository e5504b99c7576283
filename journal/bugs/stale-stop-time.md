# stale-stop-time: an old `access-stop-time` hides a connector process

Status: fixed, except after the rollback of a block device

Found by a model tester.

**How it showed.** A stopped connector's state was copied and later put back, or 0.3.0 ran in between. If the record lacked the process in between, its streams had no row and no gap.

**Cause.** Both sides trusted the file's time.

**Fix.** The file also holds the inode and the change time of the spool's directory, which no copy keeps and every process changes. At the controller, a gap before a process ends at its start, unless a known process has stopped at the time that it names.

**Cost.** Moving a state directory to another file system gives one needless gap.

**Left.** A snapshot of the block device restores both values. If no controller has received a batch of the process in between, the disk and the record are then exactly as after a plain stop. Only a gap at every restart would cover it.

**Tests.** `clean_stop::tests::stop_time_does_not_count_in_a_copy_or_after_another_process_has_written`, and `access::gap_before_a_process_ends_at_its_start_and_not_at_an_unconfirmed_stop`. `clean_stop::tests::known_issues` has the remainder.
