# interface-47: `sync` refuses an address that starts with an empty line

Status: fixed

Found by a model tester of the staff list fixes. The fix of [state-58](state-58.md) caused it.

**How it showed.** The error said that a quote joined the row of `york`.

**Cause.** A line break after the opening quote counted as a ditto mark.

**Fix.** It counts only if the closing quote stands alone too.

**Failed attempts.** None.

**Test.** A case of `address_or_note_of_several_lines_is_accepted` in weir-controller's `csv_quotes`, which fails without the fix.

**Rerun.** The tester's `staff_list_leading_newline.py` and the cases of state-58 hold.

**Cost.** None.
