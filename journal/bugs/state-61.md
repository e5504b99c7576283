# state-61: audit lines go to a removed file

Status: fixed

Found by a model tester of the connectors.

**How it showed.** logrotate compressed the log and created a file that the connector could not open. 40 of 40 later streams were served and in no log, with no error or metric. cdf109b does the same.

**Cause.** A line in a renamed file is lost once a compressor has read that file's end. The writer kept the old file if it could not open the new one. It also checked for a rotation only before a write, so a delayed write was lost with a correct logrotate configuration too.

**Fix.** If the new file cannot be opened, the write fails as on a full disk: the lines wait, standard error names the cause, and the connector refuses new streams after 2 s. The writer also checks after each write. If the file has been rotated meanwhile, it removes those lines from it and writes them to the new one. That second write is not checked, so that unstable inode numbers cannot block the log; only a second rotation during it could lose it.

**Failed attempts.** Failing only once the old file had no name left lost the lines between the compressor's last read and its removal of the file.

**Test.** In `logging::file::tests`, `write_fails_after_a_rotation_until_the_new_file_can_be_opened`, `rotation_between_the_check_and_the_write_moves_the_lines_to_the_new_file` and `file_with_an_inaccessible_path_takes_lines_until_it_is_renamed`. Each fails without the fix.

**Rerun.** The finder's script holds: 50 streams were served, and 50 logged. `log_rotation_matrix.py`, which showed the race, logs all of 7,424 streams in three runs. It still exits with 1, because one phase expects streams to be served while only the renamed file is writable. A new script runs logrotate with `compress` under load:

| Case | Streams in no log with the failed attempt | With the fix |
|---|---|---|
| The new file is unwritable for 0.3 s, and the compressor exits 0.1 s late | 433 of 5,860 | 0 of 6,162 |
| Each write is delayed by 0.3 s | 1,101 of 4,335 | 0 of 4,885 |
| 150 rotations with no fault | 0 of 7,535 | 0 of 13,305 |

No stream was logged twice.

**Cost.** After a rotation, a connector refuses streams until it can open the new file, even if the old one is kept. A write that coincides with a rotation can appear in both files, if the compressor has already read it or another process has appended to the old file.
