# state-54: ditto marks in a list with spaces after its delimiters make `sync` revoke a listed technician

Status: fixed

Found by a model tester of the operator's tools. cdf109b has it too.

**How it showed.** With the rows `", bo@example.com, it` and `", cy@example.com, field`, `sync --yes` revoked bo. The tester's fuzzer had 7 of 3,000 damaged lists misread.

**Cause.** The ambiguity check of [state-47](state-47.md) took a space after each delimiter for prose, even if the whole record was typed that way. In 3 of the 7, it took a row that omits its empty group columns for a fragment.

**Fix.** Spaces are no sign of prose if they follow the record's own delimiters, or beside an address in a list of email addresses. A short row counts if it has a listed group or a ditto mark.

**Failed attempts.** None.

**Test.** Five more cases in `quote_that_may_move_a_boundary_is_refused` of weir-controller's `csv_quotes`, which fails without the fix.

**Rerun.** The tester's `ditto_marks_with_spaces.py` holds, `damaged_lists.py` has none of 3,000 lists misread, and `well_formed_lists.py` reads 2,400 of 2,400.

**Cost.** A well-formed cell of several lines that looks like such rows is refused, with its line.
