# failover-74: a full disk destroys a connector's saved directory

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The directory grew while the connector's disk was full. Restarted without a controller, it stayed offline, although the relays were up and its disk had room again.

**Cause.** The fix of [lead-12-full-disk](lead-12-full-disk.md) left an incomplete file, which was the connector's only source of relay addresses.

**Fix.** Only a relay overwrites its file, because only a relay votes. A connector keeps the older directory, and admits no client after a start until it has caught up.

**Failed attempts.** None.

**Test.** `store::full_disk_keeps_no_older_directory` of weir-directory now also requires that a connector and a client keep a file that loads.

**Rerun.** `full_disk_restart.py` holds for a connector and for a relay.

**Cost.** After a restart, a connector whose disk was full counts as one with an old disk.
