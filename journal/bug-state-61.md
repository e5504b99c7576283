# state-61: audit lines go to a removed file

Status: fixed

Found by a model tester of the connectors.

**How it showed.** logrotate compressed the log and created a file that the connector could not open. 40 of 40 later streams were served and in no log, with no error or metric. cdf109b does the same.

**Cause.** The error of opening the new file was ignored even if the old one had no name left.

**Fix.** The write then fails, as on a full disk: the lines wait, standard error names the cause, and the connector refuses new streams after 2 s. A line can still be lost between the compressor's last read and its removal of the old file.

**Test.** `logging::file::tests::write_fails_if_the_old_file_is_removed_and_the_new_one_cannot_be_opened`, which fails without the fix.

**Rerun.** The finder's script holds: 55 streams were served, and 55 logged.

**Cost.** Such a connector refuses streams until it can open the file.
