# data-63: two more resets after a half-close never reach the service

Status: fixed

Found by a model tester of the client's fixes, as a remainder of [data-59](data-59.md).

**How it showed.** After 130 s the stream still had its `max_streams` slot, if the application used a Unix socket of `weir connect`, or if the stalled service's FIN followed the reset at once.

**Cause.** After EOF, the command watched only a TCP socket for errors. In the client, sending the FIN took the socket's error, which only the periodic check classifies.

**Fix.** The command watches every socket that carries only its stream. The check also precedes each FIN.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_ends_at_the_reset_that_follows_the_eof_of_a_unix_socket`, and a third stream in `interfaces::tunnels::reset_after_a_half_close_reaches_a_service_that_never_reads_and_waits_for_one_that_pauses`. Both fail without the fix.

**Rerun.** The tester's `unix_reset_after_eof.py` and `half_close_matrix.py endings=reset_then_service_fin` hold.

**Cost.** One more check of the socket for each transfer between a FIN's arrival and its delivery.
