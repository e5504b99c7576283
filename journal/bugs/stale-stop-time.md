# stale-stop-time: an old `access-stop-time` hides a connector process

Status: fixed

Found by a model tester.

**How it showed.** A stopped connector's state was copied and later put back, or 0.3.0 ran in between. If the record lacked the process in between, its streams had no row and no gap.

**Cause.** Both sides trusted the file's time.

**Fix.** The file also holds the inode and the change time of the spool's directory, which no copy keeps and every process changes. At the controller, a gap before a process ends at its start, unless a known process has stopped at the time that it names.

**Cost.** Moving a state directory to another file system gives one needless gap.

**Block devices.** A snapshot of the block device restores both values, and the disk is then exactly as after a plain stop. So the evidence must lie elsewhere: the file counts only if a copy in `/dev/shm` is equal, which each process replaces. The copy has the boot time by the wall clock, which shifts when a virtual machine's memory is rolled back too. A disk from before the first start counts only if the node has enrolled since the boot, and no process has left a copy since.

| Option | Why not |
|---|---|
| A gap at every restart | Each change of a setting by a restart would put a gap into every query |
| The boot id | A volume can be unmounted and rolled back without a reboot |
| The mount's id | systemd gives each start of the service new mounts |

**Cost.** The downtime of a reboot or of a replaced container is a gap, and so is every restart without Linux. A container that is rolled back to before its first start, within its enrollment's boot, still looks new.

**Rerun.** A connector's state was on a loop device, whose image was copied and put back around a process that served while the controller was stopped. That period had no row and no gap before the fix, and has a gap with it. Without that process, it has none.

**Tests.** `clean_stop::tests`, and `access::gap_before_a_process_ends_at_its_start_and_not_at_an_unconfirmed_stop`.
