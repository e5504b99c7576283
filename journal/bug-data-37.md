# data-37: a reset takes 31 s to reach an application that writes and does not read

Status: partly fixed

**Found by.** A model tester of the fix for [data-13](bug-data-13.md), whose cost it was.

**Symptom.** The application's writes succeeded, or blocked, for 31 s after the far reset. cdf109b takes 2 to 3 s. It needs more unread data than the application's receive buffer holds.

**Cause.** Only an RST fails a write, and it discards what the application's kernel has not accepted. The endpoint saw reads only when the window reopened, which takes 11 s at 10 kB/s, so it gave everyone 30 s.

**Fix.** While a reset waits, the pump asks `sock_diag` for the application's own socket: the bytes read, the bytes written, and whether the send buffer is full, by its size or by `net.ipv4.tcp_notsent_lowat`. A library stream's pipe gives the same. Any read restarts the timeout, so a reader loses nothing however slow it is. An application that keeps writing, or is blocked in a write, and does not read gets the reset after 2 s. It gets 1 s more for each 250 bytes that it has read ([data-46](bug-data-46.md)), which it may still be processing, as `weir connect` does with its buffer. `weir connect` applies the same timeout to a TCP socket on its standard streams, where its fixed 2 s had the fault of [data-36](bug-data-36.md).

**What remains.** Plain TCP meets both demands because all acknowledged data is already in the reader's kernel. Weir's ends acknowledge more than that kernel accepts, and nothing lets a sender enlarge it. So where two applications look the same, one must lose, and the data has priority. These keep the 30 s:

- An application that neither reads nor writes. One that polls only for errors equals a reader that pauses.
- An application or service on another host, or outside Linux, whose reads are not visible.
- An application that is blocked by its own `TCP_NOTSENT_LOWAT`, which the kernel does not show.
- An application behind a cdf109b endpoint ([data-35](bug-data-35.md)).

**Failed attempts.** Taking a blocked write alone as evidence caused data-36. Discarding the application's input, so that it finishes its write and then reads, was rejected: a writer that then closes would never see an error.

**Test.** `interfaces::tunnels::reset_behind_unread_data_fails_a_write_promptly` fails without the fix, and replaces a test that allowed 45 s. The tests of `stream::flush` have the exact times. `data_that_precedes_a_reset_waits_for_a_reader_that_also_uploads` used a pause of 8 s in place of a slow reader, which is exactly the writer that must now be reset. It now reads 1 kB/s for those 8 s, and also pauses for them after one large read. `interfaces::known_issues::reset_behind_unread_data_is_visible_to_a_poll` shows what remains.

**Rerun.** `flush_cases.py control=1` takes 3.0 s, also with `write_size=10` and `sender=application`. `mode=duplex` delivers all 250,000 bytes, also with `write_size=10` and `sender=application read_rate=20000`. The scripts of data-1, 13, 14 and 16 hold, except that `connector/rate_limit_reset.py` has the harness error that data-13 explains: its `shutdown` follows the reset, and fails over plain TCP too. The corrected copy gets 10 of 10 replies.

**Cost.** One `sock_diag` query at each check of a stream whose reset waits; not measured. An application that writes throughout a pause in its reading loses the rest after that timeout, as it did with cdf109b.
