# core4-4: a second connector started with a running one's state directory

Status: fixed on Linux

**Found by** a model tester, on real processes. Someone runs `weir connector` in a shell beside the service. Relays send it the new circuits, and the first process's streams were reset as `stream_unknown` at their next move.

**Cause.** Nothing refused the second process, unless it shared `metrics.listen`.

**Fix.** Each serving process holds a shared `flock` on the directory, and a first process needs it exclusively for a moment. It waits 3 s for one that has just been killed. A draining connector releases the lock, so a restart need not wait for its drain.
A running process of 0.3.0 holds none, and neither does one on a file system that cannot lock a directory.

**Not chosen.** A connection to the upgrade's control socket misses a process in another network namespace, and takes a copied directory for the original.

**Test.** `a_second_connector_with_the_same_state_directory_is_refused`, before and after an upgrade.
