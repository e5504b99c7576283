# state-73: a killed process can leave a partial log line

Status: fixed

Found by a model developer, in a run of `scripts/check-promises`.

**How it showed.** Once, a killed client's log ended inside a line, at a multiple of 4,096 bytes. The next process appended to that line, which was then no JSON, and the checker ended with an exception.

**Cause.** SIGKILL ends a write between two pages, and no writer looked at the file's end.

**Fix.** Before each write, a process whose own write is not the file's last reads the last byte, and appends a newline if that is none. A check at the open alone would miss a killed `weir connect` that shares the file. A live process's write is visible page by page, so the size must stay the same for 100 ms. The partial line stays, since it may be the only record of its event.

**What remains.** A file that the process may write but not read is not checked, and neither is standard error.

**Test.** `logging::file::tests::line_after_a_partial_line_is_whole`, which was an expected failure.

**Cost.** Two system calls for each write of the log's thread. Not measured.
