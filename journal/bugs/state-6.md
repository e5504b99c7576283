# state-6: a stray quote makes `sync` revoke listed technicians

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** An unclosed quote or a ditto mark in an ignored column hid the following rows.

**Cause.** A quoted field may span lines, and the reader accepts one that is never closed.

**Fix.** A field with a line break must be enclosed in quotes exactly, and none of its lines may look like a row with another name. Otherwise the line is reported and nothing changes. Notes and addresses with line breaks still pass.

**Failed attempts.** None.

**Test.** Six cases of `csv_file::tests::errors_name_the_line` of weir-controller. It fails with cdf109b.

**Rerun.** Both cases of `operator/sync_unclosed_quote.py` hold.

**Cost.** The file is parsed once more. A note that has a line like a row is refused.
