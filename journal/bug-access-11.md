# access-11: an old disk lets a used token enroll again

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A SQLite controller returned with a copy of its state directory, and one token enrolled two laptops.

**Cause.** The enrollment had left no trace outside the database, so nothing revealed the restoration.

**Fix.** Each enrollment publishes a directory (journal/bug-access-7.md), and is confirmed once a relay has it (journal/bug-access-10.md). The catch-up finds that directory, and voids the tokens. A controller that is told to `skip-catch-up` still cannot know.

**Failed attempts.** Publishing alone failed the script, which stopped the controller before any relay had polled.

**Test.** `merge::controller_with_an_old_disk_refuses_a_used_token` of weir-controller, which fails with cdf109b.

**Rerun.** `operator/old_disk_revives_tokens.py` holds.

**Cost.** Those of access-7 and access-10.
