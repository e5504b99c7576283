# state-13: a connector that stops on a full log disk loses audit lines

Status: fixed

Found by a model tester of the connector.

**How it showed.** The lines of 241 served streams were lost with status 0. A rotation left half a line.

**Cause.** The exit gave up on a stalled log at once, and on a slow one after 5 s. A short write stayed in the file.

**Fix.** With audit lines queued, the exit waits for as long as the log moves, and 5 s for a blocked one. It then writes the lines to standard error, and exits with 1 if that fails too. A partial line is truncated away and written again whole.

**Failed attempts.** None.

**Test.** `connector_state::audit_lines_that_a_full_file_does_not_take_go_to_standard_error_at_exit` of the interface tests. It fails with cdf109b.

**Rerun.** Both modes of `connector/full_log_disk.py` hold.

**Cost.** Such an exit takes 5 to 10 s longer.
