# state-66: an unquoted comma shifts a staff list's columns unnoticed

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** Below `Person,User,Phone`, the row `Byron, Ada,abyron,` made `sync --yes` revoke `abyron`. Below `user,groups,`, the row `ada,field,it` lost the group `it`.

**Cause.** A row was refused only for a value beyond the header's last field, even if that field was empty.

**Fix.** Trailing delimiters and notes without a header are common, so the command joins adjacent fields of a suspect row, and refuses it if that gives another valid row whose groups all exist. A row is suspect if it has more fields than the header and most full rows, more than the header and a space after the joined delimiter, or a value in an untitled column right after the groups. [interface-59](interface-59.md) exempts the rows of current technicians, and the figures below precede it.

**Remainder.** A shifted row with none of these signs equals a well-formed one, and is read as written. An example is a row that also omits its last field. The preview of `sync` shows the result.

**Failed attempts.** None.

**Test.** `staff::row_that_an_unquoted_delimiter_shifts_is_refused` of weir-controller, which fails without the fix. `staff::known_issues::shifted_row_without_a_surplus_field_is_refused` is expected to fail.

**Rerun.** `staff_list_columns.py` holds with `case=unnamed_column` and `case=shifted_name`. 60 variants of one list, in other encodings and layouts, have the same results as before. Generated lists, given to `sync --dry-run`:

| Lists | Before | After |
|---|---|---|
| 205 with an unquoted comma: misread | 9 | 0 |
| 215 with a trailing delimiter in one row: refused | 0 | 9 |
| 596 with one in every row, short rows or an untitled column of notes: refused | 0 | 0 |
| 2,400 with awkward cells or stray quotes: refused | 1,099 | The same |

**Cost.** A stray trailing delimiter is refused if it makes its row ambiguous, as when the groups precede a department that has a group's name. A list with a suspect row costs one more request.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). Every row must have the header's field count, and a name with a leading space before another valid name is refused. A shifted row that has neither sign, such as `Li,Cy,bo` without its last field, is byte for byte a valid row, which is a documented limit. The test is `admin::staff_list::tests::rows_that_do_not_match_the_header_are_refused` of weir-controller.
