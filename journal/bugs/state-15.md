# state-15: parallel `forward add` commands lose forwards

Status: fixed

Found by a model tester of the client.

**How it showed.** 10 of 20 confirmed forwards were gone after a restart.

**Cause.** Each command read, edited and replaced the file without a lock.

**Fix.** A command locks the file's directory, reads the file again, and holds the lock until the client and the file have both changed. If the file cannot be saved, the client's change is undone.

**Failed attempts.** None.

**Test.** `settings::parallel_forward_commands_are_all_saved_and_keep_the_owner` of the interface tests. It fails with cdf109b.

**Rerun.** `client/forward_add_lost_update.py` holds.

**Cost.** None.
