# state-41: more forms of ditto marks remove a technician's groups

Status: fixed

Found by a model tester of the fixes.

**How it showed.** A mark in a quoted, padded or full-length row shifted the groups column, and `sync --yes` succeeded.

**Cause.** The check of [state-33](state-33.md) needed a short row and a field that also ended with the delimiter.

**Fix.** A field that starts with the delimiter, and ends with it or holds a quote, is refused in a short row or before a column that is read.

**Failed attempts.** Checking only the start, and only before the last column that is read, missed `bo,","` and refused the cell `", Bo"`.

**Test.** Three cases of `csv_file::tests::errors_name_the_line` of weir-controller. It fails without the fix.

**Rerun.** The tester's `ditto_mark_variants.py` holds.

**Cost.** None.
