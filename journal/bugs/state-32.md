# state-32: well-formed staff lists are refused

Status: fixed

Found by a model tester of the fixes.

**How it showed.** Wrapped header cells and addresses with line breaks were taken for hidden rows.

**Cause.** The fix of [state-6](state-6.md) took any line with a valid name in the name column for a row.

**Fix.** The record's first line and a later one must each parse as a whole row. A line that starts with the end of a cell is none, and in a list of email addresses a row needs one.

**Failed attempts.** The first version still refused an address before a country and a phone number.

**Test.** Cases of `csv_file::tests` of weir-controller.

**Rerun.** The tester's `staff_list_cases.py mode=valid` holds.

**Cost.** None.
