# state-25: a title row is taken for the header

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `User:,jsmith` above `ID,Email` made `sync --group G --yes` invite the ids and revoke the technicians.

**Cause.** Without a groups column, the first row with a name title was the header.

**Fix.** A row that reads like a label and its value ranks last. If a later row could still be the header, the file needs `--name-column`.

**Failed attempts.** None.

**Test.** `csv_file::tests::title_row_is_not_taken_for_a_header_without_groups` of weir-controller. It fails with cdf109b.

**Rerun.** The tester's `sync_title_as_header.py` holds.

**Cost.** None.
