# wine-lost-bytes: under Wine, `weir connect` loses bytes and exits with 0

Status: fixed

Found by a model reviewer.

**How it showed.** Under Wine 10.0, a download of 50 MB into a 64 KiB pipe that is read 1,000 bytes at a time lacked 12 to 14 MB, in gaps of up to 232 kB.

**Cause.** Wine's. It reports a short write to a non-blocking socket as complete, and queues the rest. Once the peer has sent its FIN, it ends that queued write with success without sending it: the trace has `async_send_proc 0` after `Short write`. `weir connect` half-closes at the end of its input, which `curl` through a forward never does. A C program without Weir shows it for 20 MB:

| The reader has sent its FIN | Size of a write | The sender polls first | Lost bytes |
|---|---|---|---|
| No | 256 KiB | No | 0 |
| Yes | 256 KiB | No | 12,408,320 |
| Yes | 64 KiB | No | 4,917,760 |
| Yes | 256 KiB | Yes | 1,717,760 |
| Yes | 64 KiB | Yes | 0 |

In the same state, an upload to a slow service hung at a multiple of the command's buffer size. It ended once the command repeated a blocking write that returns 0.

Weir's own fault was the exit status: the command compared only the size of its input with the stream's, and not even that at a terminal.

**Fix.** The report of a complete stream has both offsets, and the command fails unless both equal its own counts. On Windows, a write to an application's socket follows a `select` and has at most 64 KiB, so that it is never short.

**Failed attempts.** The first version took any result of `WSAPoll` for room, but the FIN sets `POLLHUP`. It still lost 3.5 to 5.5 MB, and the new check failed all 15 runs.

**Test.** `interfaces::byte_counts::connect_fails_if_the_local_connection_drops_or_inserts_a_byte`. CI has no Wine.

**Rerun.** Under Wine, 15 of 15 such downloads and 3 of 3 uploads of 20 MB are intact.

**Cost.** On Windows, one more system call for each 64 KiB. Not measured, and never run on Windows itself.
