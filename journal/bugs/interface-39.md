# interface-39: after a long upload, `weir connect` prints an outdated `confirmed_offset`

Status: fixed

Found by a model tester of the clients.

**How it showed.** With `tcp_rmem` lowered to 128 KiB, the command printed 303 MB when its client stopped after 300 s, where `weir status` had 568 MB.

**Cause.** The command read the report's lines only after the download had ended. They filled the socket, and the client's exit discarded the unsent ones.

**Fix.** It reads them throughout, which the fix of [data-46](data-46.md) also needs.

**Failed attempts.** None.

**Test.** `networks::service_sockets::connect_reads_its_progress_lines_during_an_upload`, which fails without the fix. It checks that no line stays unread, and does not fill the socket.

**Rerun.** `killed_client_stale_offset.py` holds.

**Cost.** None.
