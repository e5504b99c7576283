# state-20: the documented log rotation loses audit lines

Status: fixed

Found by a model tester of the clients and connectors.

**How it showed.** Three `copytruncate` rotations lost the lines of 10 to 46 of about 1,300 streams. After a rename the new file stayed empty.

**Cause.** `copytruncate` drops what is written between its two steps, and the file was opened only once.

**Fix.** Each write checks whether the path still names the open file, and otherwise opens it again. The manual prescribes renaming. No writer can make `copytruncate` lossless, so the script's `mode=rename` is the check.

**Failed attempts.** None.

**Test.** `logging::file::tests::rotation_by_renaming_loses_no_line` of weir.

**Rerun.** The tester's `rotation_loses_audit_lines.py mode=rename` holds.

**Cost.** Two `stat` calls for each write on the log's thread, at most 1,000 writes a second. Not measured.
