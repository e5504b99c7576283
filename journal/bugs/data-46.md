# data-46: a reader that pauses for 2 s loses the data before a reset

Status: fixed

Found by a model tester of the fix for [data-37](data-37.md), which caused it. cdf109b loses the same data.

**How it showed.** The reader got 129,000 of 250,000 bytes if it had finished an upload and half-closed, or uploaded while consuming 1 kB/s through a buffer of 8 KiB, or paused for 8 s while it sent heartbeats or was blocked in a write. A reader of 1 or 2 kB/s behind `weir connect` lost data without any write.

**Cause.** An application that wrote and did not read got the reset after 2 s. Until its next read, a reader that pauses looks the same. And `weir connect` reads up to 256 KiB at once, so behind a slow reader it showed no read for more than 30 s.

**Fix.** Writes no longer shorten the timeout, and the code that observed them is gone. The time that an application may need for its own buffer, 1 s for each 250 bytes that it has read, now extends the 30 s, up to 2 minutes. The client tells `weir connect` that a reset waits, and the command then reads the remaining data into memory. On pipes that meets both demands: its input fails at once, and its output waits for any reader.

A reader that shows no read for the whole timeout still loses the rest, whether it writes or not. [data-13](data-13.md) says why that timeout exists.

**Failed attempts.** Exempting half-closed applications and those that had read 7 kB. It left every reader that pauses before its first read.

**Test.** In `interfaces::tunnels`, `data_that_precedes_a_reset_waits_for_a_reader_that_also_uploads` has its pause of 8 s again. It fails without the fix, as do `data_that_precedes_a_reset_waits_for_a_paused_reader_that_sends_heartbeats`, `data_that_precedes_a_reset_waits_for_a_reader_whose_upload_has_ended` and `commands::connect_fails_a_write_after_a_reset_and_keeps_the_unread_data`. The tests of `stream::flush` have the exact times.

**Rerun.** The tester's script is lost. A new one sends 250,000 bytes and a reset in 75 cases: through a forward or `weir connect` on a socket, in both directions, or on pipes; to a reader that is silent, sends heartbeats or uploads; and that pauses for 8 or 25 s, or takes 1 or 2 kB/s through a buffer of up to 128 KiB. 50 got all data before the fix, and all 75 after it.

**Cost.** A writer on a socket or a library stream that never reads gets the reset after 30 s instead of 2 s, so data-37 is open again. An application that has read 30 kB and then stops gets it after 2 minutes instead of 30 s. `weir connect` holds up to 64 MiB after a reset.
