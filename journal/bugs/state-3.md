# state-3: `rotate-key` succeeds and leaves the old key in `network-key`

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** On a full disk the command asked for a backup of a file that could not restore the network.

**Cause.** The failed write was only logged, and repeated at the next start. A failed write of `published-directory` was not repeated either.

**Fix.** `rotate-key` and `retire-keys` fail with the cause if the file is not saved, and `status` lists it until it is. Each replica repeats both writes every second.

**Failed attempts.** Saving the file before the commit was considered. After a failed commit, two replicas could then hold different successors of one key.

**Test.** `storage_faults::key_rotation_fails_until_the_key_file_is_saved` of weir-controller. It fails with cdf109b.

**Rerun.** `operator/rotate_key_on_full_disk.py` holds.

**Cost.** None.
