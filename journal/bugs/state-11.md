# state-11: overlapping invitations void tokens or overwrite the output

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** Two runs of `invite --csv` both succeeded, and a third of the sampled tokens were void. Two commands with one `--output` both succeeded.

**Cause.** A running request looked like an interrupted one. The output file was checked at the start and replaced at the end.

**Fix.** An unfinished request has a lease of 3 s plus 1 s for each 5,000 rows, which each batch renews. Another request for its names waits for the confirmation or the end of the lease, and then skips them or gets the same tokens (journal/bugs/state-5.md). Output files are renamed into place without replacement.

**Failed attempts.** Without the lease no token was voided, but both files had the same tokens, and the script's second use of one was refused.

**Test.** `interruptions::overlapping_invitations_void_no_token` and `output_file_that_appears_during_the_command_is_not_overwritten` of weir-controller, which fail with cdf109b.

**Rerun.** Both cases of `operator/concurrent_staff_lists.py` hold.

**Cost.** A repetition just after an interruption waits for the lease, up to 11 s for 40,000 rows.
