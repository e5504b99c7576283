# access-57: a side table with other titles gives a technician its groups

Status: fixed

Found by a model tester of the controller's fixes. It is a remainder of [access-51](access-51.md).

**How it showed.** Below `User,Groups,,Contractor,Groups`, or beside a legend with the header `Group,Description`, `sync` gave the left name the right table's groups.

**Cause.** Only a second name column with a known title showed a second table.

**Fix.** Two unnumbered group columns with an empty header between them are refused, and so are adjacent name columns with the same title.

**Remainder.** Other columns are ignored, so `sync` revokes a name that is only in `Technician 2` or in a side table whose header is on a lower row. It also removes a group that is only in an untitled column, unless that column directly follows the last title. The preview shows these changes.

**Failed attempts.** None.

**Test.** Further cases in `staff::tables_side_by_side_are_refused` of weir-controller. `staff::known_issues::numbered_second_name_column_is_refused` is expected to fail.

**Rerun.** `staff_lists.py` has 5 of its 12 risky lists misread, against 9 before. None gives a technician another table's group.

**Cost.** A single table with such a header is refused until the second column is renamed.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). Two columns that could hold names or groups, a second header and text in an untitled column are refused. The test is `admin::staff_list::tests::two_columns_for_one_role_need_an_option` of weir-controller.
