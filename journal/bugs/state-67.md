# state-67: a failed `sync` hides the changes that it has made

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A `sync` revoked a leaver and then failed, because the disk of `--output` was full or another admin had just revoked a listed name. Neither it nor its repetition reported the revocation. The second error looked like that of a bad row, after which nothing has changed.

**Cause.** The command learned of committed batches only if it repeated its request, and it printed its changes only after it had saved the tokens.

**Fix.** After a refusal, the command asks for its committed changes with a dry run. Any error, including one of the output, then lists them. If no controller answers, only `audit` has them. A row that becomes invalid between two batches gives an error that says that the command was interrupted and must be run again.

The command does not repeat itself in that case, because with `--reinstate` it would undo the other admin's revocation.

**Failed attempts.** None.

**Test.** `staff::sync_that_fails_after_a_revocation_reports_it` and `staff::sync_that_cannot_write_its_output_reports_its_changes_in_the_error` of weir-controller. Both fail without the fix.

**Rerun.** `sync_partial_failure.py` holds with `case=concurrent_revocation` and `case=full_output_disk`.

**Cost.** A refused `sync` makes one more request, and waits up to 20 s for it.
