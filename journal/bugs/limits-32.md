# limits-32: after a change to a slower link, a new download stops behind a cancelled one

Status: fixed

**Found by.** A model tester of the core.

**Symptom.** After a change from 50 to 0.5 Mbit/s, a new download stopped at 106,496 bytes for 8 to 25 s.

**Cause.** At that offset it moved to the bulk channel, which is FIFO and still held a window of the fast link. An idle channel also kept such a window.

**Fix.** A transfer stays on the short lane while the bulk log takes over twice the target delay to drain. A window that has been idle for 5 s is at most 160 KiB.

**Test.** `bulk_window::a_download_passes_the_backlog_from_a_faster_link` fails without the fix. The idle window has only the rerun.

**Rerun.** The tester's script: the longest pause falls from 12.5 s to under 1 s. With 12 new downloads after an idle period, it falls from 6.4 s to 4 s.

**Cost.** A transfer after an idle period starts with the window of a session's first. The cancelled data is still sent.
