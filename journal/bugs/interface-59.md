# interface-59: valid staff lists with trailing delimiters are refused

Status: fixed

Found by a model tester of the controller's fixes. The fixes of [state-66](state-66.md) and [access-51](access-51.md) caused it.

**How it showed.** `sync` refused 11 of 19 valid lists. Most had trailing delimiters, and a `Total` row, one row without the delimiter, or one stray space.

**Cause.** The shortest full row set the regular field count, and any other valid interpretation of a row refused it. Two kinds of repeated header also counted as a second table.

**Fix.** The most common field count is the regular one. A row with surplus empty fields is accepted if the current staff confirms it: its name is a technician's and the other name is not, or its groups are unchanged. A manager's `Email` column and a later `Group 2` are no second table.

**Failed attempts.** None.

**Test.** `staff::trailing_delimiter_is_accepted_in_the_row_of_a_current_technician` and further cases in `staff::repeated_headers_trailing_delimiters_and_notes_without_a_header_are_accepted` of weir-controller. Both fail without the fix.

**Rerun.** `staff_lists.py` has all 19 valid lists accepted. The three cases of `staff_list_columns.py` hold, and 24 generated lists that were misread before state-66's fix are still refused.

**Cost.** A list with a suspect row also fetches the technicians. An ambiguous row of a joiner, or one that changes groups, is still refused.

**Superseded.** The [schema](../staff-lists.md) refuses a row whose field count differs from the header's, since accepting it caused [state-72](state-72.md).
