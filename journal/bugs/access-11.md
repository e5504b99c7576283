# access-11: an old disk lets a used token enroll again

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A SQLite controller returned with a copy of its state directory, and one token enrolled two laptops.

**Cause.** The enrollment had left no trace outside the database, so nothing revealed the restoration.

**Fix.** Each enrollment publishes a directory (journal/bugs/access-7.md), and is confirmed once a relay has it (journal/bugs/access-10.md). The catch-up finds that directory, and voids the tokens. Replacing a token also signs a directory, since an old disk revived the replaced one in the same way. A controller that is told to `skip-catch-up` cannot know. If it accepts a used token, the merge revokes that technician.

**Failed attempts.** Publishing alone failed the script, which stopped the controller before any relay had polled.

**Test.** `merge::controller_with_an_old_disk_refuses_a_used_token` of weir-controller, `controller_with_an_old_disk_refuses_a_replaced_token` and `merge_revokes_a_name_whose_token_was_used_in_both_branches`, which all fail without the fix.

**Rerun.** `operator/old_disk_revives_tokens.py` holds.

**Cost.** Those of access-7 and access-10.
