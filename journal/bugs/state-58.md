# state-58: ditto marks in a tab-separated staff list make `sync` revoke a listed technician

Status: fixed

Found by a model tester of the controller's fixes. The fix of [state-52](state-52.md) brought it back from cdf109b.

**How it showed.** Two ditto marks in the last column hid a row. The tester also had a spaced row without its empty groups hidden, and a well-formed groups cell of two lines refused.

**Cause.** The test for free text trimmed the field, which removed its tabs. A ditto mark in the first column did not mark a short row, and a listed group counted as a sign of a row even without a delimiter.

**Fix.** The field is not trimmed, and is no free text if it starts like a ditto mark. A ditto mark counts in any column, and a listed group only beside a delimiter.

**Failed attempts.** None.

**Test.** Further cases in `quote_that_may_move_a_boundary_is_refused` and `address_or_note_of_several_lines_is_accepted` of weir-controller's `csv_quotes`. Both fail without the fix.

**Rerun.** The four cases of the tester's `staff_list_regressions.py` hold. None of 3,000 damaged lists is misread, and 2,400 of 2,400 well-formed ones are read.

**Cost.** None.
