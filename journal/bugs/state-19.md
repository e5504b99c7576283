# state-19: an `init` that fails cannot be repeated

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** On a full disk it left `network-key` and no admin, and then said that a network exists.

**Cause.** The key was saved before the commit, and the admin's credential after it.

**Fix.** Both files are saved before the commit, and removed unless the database has the network. A kill between the two steps still leaves the files, which must then be removed.

**Failed attempts.** None.

**Test.** `storage_faults::init_that_failed_to_commit_can_be_repeated` of weir-controller. It fails with cdf109b.

**Rerun.** `operator/init_on_full_disk.py` holds.

**Cost.** None.
