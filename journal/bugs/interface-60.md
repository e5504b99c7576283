# interface-60: two valid headers of a staff list are refused

Status: fixed

Found by a model tester of the fix for [access-57](access-57.md), which caused it.

**How it showed.** `Person,Email,Email,Groups` and `User,Group,#,Group` were refused as two tables. cdf109b accepts them.

**Cause.** `#` counts as an empty title, and one column between two equal titles as a table.

**Why it is open.** No fix was tried. access-57 gave wrong groups, which is worse, so its fix stays.

**Test.** `staff::known_issues::number_column_between_group_columns_is_mistaken_for_a_second_table` of weir-controller expects the refusal.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). Both headers do have two readings. The refusal now names the two columns, and `--name-column 2` or `--groups-column group` reads the file unchanged. The test is `admin::staff_list::tests::two_columns_for_one_role_need_an_option` of weir-controller.
