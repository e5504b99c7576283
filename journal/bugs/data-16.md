# data-16: a cut of `weir connect` arrives as EOF on a TCP socket

Status: fixed

Found by a model tester of the client.

**How it showed.** With a TCP socket as standard input and output, the peer read a clean EOF after the connector's death.

**Cause.** The exit closed the socket with a FIN. The download also took any EOF of its own socket for the service's, although the upload's write may have taken the reset's error.

**Fix.** A TCP socket as standard output has a zero linger time until the stream is complete. After a cut the command waits until the peer's kernel has the output, or, if the peer writes another 1 MiB, until it has read nothing for 2 s. An EOF that follows a write's `ECONNRESET` is an error. A failed upload also closes standard input, so a program that is blocked in a write to the pipe gets `EPIPE` instead of hanging.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_passes_a_fin_or_a_reset_to_a_tcp_socket` and `connect_fails_a_blocked_write_to_its_input_after_a_break`, which both fail with cdf109b.

**Rerun.** `client/connect_cut_gives_eof_on_socket.py` holds.

**Cost.** An uncontended lock for each write. Not measured.
