# state-60: two stray quotes hide a row that omits all its group columns

Status: open

Found by a model tester of the staff list fixes.

**How it showed.** 1 of 3,000 generated lists was misread. Its header had two group columns, one row started with `"away` and ended at its name, and the next started with a ditto mark. `sync --dry-run` omitted the first name.

**Cause,** from reading. `is_plausible_row` takes so short a row for a fragment unless it has a listed group or a ditto mark ([state-54](bug-state-54.md)).

**No fix was tried.** A candidate is to count every first line that reaches the name column and holds another name than the record's.

**Test.** `known_issues::stray_quotes_hide_no_row_that_omits_all_its_group_columns` of weir-controller's `csv_quotes` is an expected failure.
