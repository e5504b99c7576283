# lead-12-full-disk: a node with a full disk keeps a directory that it no longer enforces

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** By reading: after a restart the node would have used, and voted with, a directory without the revocations that it had enforced. The lead's other parts were [access-18](access-18.md) and [access-21](access-21.md).

**Cause.** An atomic replacement needs room for a second copy.

**Fix.** On a full disk, a relay or connector overwrites the file in place. If the directory does not fit, the file fails to load, so the node starts without a vote. Delaying the enforcement instead would keep revoked technicians in. A read-only disk keeps the old file, and counts as an old disk.

**Failed attempts.** None.

**Test.** `store::full_disk_keeps_no_older_directory` of weir-directory, on a full tmpfs. It fails with the atomic replacement alone.

**Rerun.** `node_disk_faults.py` holds.

**Cost.** A connector whose directory did not fit needed a controller for its next start, so since [failover-74](failover-74.md) only a relay overwrites the file.
