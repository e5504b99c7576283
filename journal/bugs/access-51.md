# access-51: two tables side by side give a technician the neighbour's groups

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A list had the header `User,Groups,,User,Groups`. `sync --yes` gave the left name of a row both tables' groups, and revoked the right one.

**Cause.** The parser took the first name column and every group column.

**Fix.** `sync` and `invite --csv` refuse a list in which a second name column has other names and looks like a table's. That is so if each name column has its own group column. With the same title twice, it is also so if an empty header separates them, or if a list without a group column repeats the neighbouring title too. [access-57](access-57.md) has further layouts.

**Failed attempts.** None.

**Test.** `staff::tables_side_by_side_are_refused` of weir-controller, which fails without the fix. `staff::repeated_headers_trailing_delimiters_and_notes_without_a_header_are_accepted` has the lists that must stay valid.

**Rerun.** `staff_list_columns.py case=side_by_side` holds. [state-66](state-66.md) has the results for generated lists.

**Cost.** A single table with such a header is refused until the second column is renamed.
