# lead-rounded-names: `sync` takes a spreadsheet's rounded number for a name

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A dry run invited `1.23457E+11`, so the technician with the real number would count as a leaver.

**Cause.** The text is a valid name.

**Fix.** A staff list's name in scientific notation is a bad row, so nothing changes. A footer such as `Total;` cannot be told from a technician in no group, and is still invited, with the warning about such names.

**Failed attempts.** None.

**Test.** A case of `errors_name_the_line` in weir-controller's `csv_file`, which fails without the fix.

**Rerun.** There was no script.

**Cost.** None.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). A final row with only a capitalized word or a number is refused as a footer if its name is new. The test is `admin::staff_list::tests::footer_is_not_invited` of weir-controller.
