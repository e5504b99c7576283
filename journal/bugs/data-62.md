# data-62: the reset of `weir connect`'s Unix socket reaches the service as EOF

Status: fixed

Found by a model tester of the client's fixes. The fix of [data-56](data-56.md) made it certain; cdf109b has it as a race.

**How it showed.** The peer died during an upload with output unread. In 20 of 20 streams the service read the truncated upload and a clean EOF.

**Cause.** The blocked write took the socket's error, so the read returned EOF. The check for that required a socket without a peer address, and a Unix socket keeps it. A write that had sent a part took the error without even returning it.

**Fix.** On Linux, a Unix socket has ended if it polls as hung up. A partial write to such a socket counts as the reset.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_sends_no_eof_if_a_blocked_write_takes_the_reset_of_a_unix_socket`, which fails without the fix.

**Rerun.** The tester's `unix_reset_becomes_eof.py` gives no EOF in 20 streams, nor in 30 with the small input that raced.

**Cost.** A few system calls after a partial write.
