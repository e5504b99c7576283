# lead-quotes-before-names: two stray quotes before the name column hide a row

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** By reading. A quote that opened one row's first cell and closed the next row's made `sync` revoke the first row's name.

**Cause.** The check looked for hidden rows only after a cell's first line.

**Fix.** The first line counts too, if it has a group that the file lists, or an email address in a list of those.

**Failed attempts.** None.

**Test.** A case of `errors_name_the_line` in weir-controller's `admin/csv_file.rs`, which fails without the fix.

**Rerun.** No script shows it.

**Cost.** None. A hidden row with neither still reads as a cell of two lines.
