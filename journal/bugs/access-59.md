# access-59: a side table with other titles gives a technician its groups

Status: fixed

Found by a model tester of the fix for [interface-59](interface-59.md).

**How it showed.** Below `User,Groups,Technician,Group`, `sync --yes` gave the left table's technician the right one's group, with real access, and revoked the right one. cdf109b does the same. The fix for [access-51](access-51.md) refused such lists until that for interface-59.

**Cause.** `find_second_table` needs a repeated title or a separating column.

**Why it is open.** No further fix was tried. The stricter rule refused valid lists, and missed other side tables ([access-57](access-57.md)).

**Test.** `staff::known_issues::adjacent_table_with_other_titles_is_refused` of weir-controller is expected to fail.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). Two columns that could hold names or groups are refused until an option selects one, and `--yes` limits grants. The test is `admin::staff_list::tests::two_columns_for_one_role_need_an_option` of weir-controller.
