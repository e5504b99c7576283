# lead-staff-list-footer: `sync` invites a row of totals, and accepts an empty groups column

Status: fixed

Found by a model tester of the fixes.

**How it showed.** A last row `Total;` got a token. A list whose groups column was empty removed everyone's groups, with only a warning.

**Cause.** Both are well-formed rows.

**Fix.** A row whose only text is a label such as `Total` is skipped. A last row that may also be a person's, such as `Sum`, is an error. `sync` refuses a list of several rows in which nobody has a group.

**Failed attempts.** None.

**Test.** `staff::row_of_totals_is_not_invited` and `empty_groups_column_removes_no_group` of weir-controller, which fail without the fix.

**Rerun.** Both modes of `operator/staff_list_cases.py` hold.

**Cost.** A technician named `total` needs other text in the row, such as a group.
