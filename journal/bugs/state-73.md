# state-73: a killed process can leave a partial log line

Status: open

Found by a model developer, in a run of `scripts/check-promises`.

**How it showed.** Once, a killed client's log ended inside a line, at a multiple of 4,096 bytes. The next process appended to that line, which was then no JSON, and the checker ended with an exception.

**Cause.** SIGKILL ends a write between two pages, and `open_file` does not look at the file's end.

**Why it is open.** No fix was tried. The checker now omits a line's start that ends at a page boundary, and still fails on any other damage.

**Test.** `logging::file::tests::known_issues::line_after_a_partial_line_is_whole` is expected to fail.
