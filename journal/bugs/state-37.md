# state-37: `rotate-key` opens and migrates the database itself

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** Beside a healthy second replica, the command failed for lack of the database's password, or applied migrations after which cdf109b could not restart.

**Cause.** The fix of state-26 did not wait for the local replica, and opened the database as a controller does.

**Fix.** The command waits 1 s for the replica to update `network-key`. It then reads the keys without migrating or writing, and if it cannot, waits 5 s more.

**Failed attempts.** None.

**Test.** `key_change_waits_for_a_running_local_replica` and `key_change_runs_no_migration` of weir-controller's `admin_files`, which fail without the fix.

**Rerun.** `rotate_key_on_second_replica.py` holds in both cases.

**Cost.** 1 s more if the local replica is stopped.
