# state-14: a second SIGTERM cuts streams with no final line

Status: fixed

Found by a model tester of the connector.

**How it showed.** 150 of 150 streams had no final line.

**Cause.** The second signal cancelled the whole shutdown, including the resets.

**Fix.** It ends only the wait. The resets and their lines always follow.

**Failed attempts.** None.

**Test.** `connector_state::second_stop_signal_leaves_no_stream_without_its_final_line` of the interface tests.

**Rerun.** `connector/stop_audit_lines.py` holds.

**Cost.** The exit after a second signal waits briefly for the clients to acknowledge.
