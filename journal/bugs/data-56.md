# data-56: `weir connect` on a Unix socket drops the input that precedes its peer's close

Status: fixed

Found by a model tester of the clients and connectors. cdf109b has it too.

**How it showed.** The peer wrote 1,000,000 bytes and closed with the service's greeting unread. In 7 of 8 streams the service got 219,264 to 788,758 bytes and a reset.

**Cause.** The fixes of [data-44](data-44.md) and [data-50](data-50.md) applied only if standard output was a TCP socket.

**Fix.** The command also delivers its input after any error of standard input, and after an error of an output that is the same socket.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_delivers_the_input_before_the_reset_of_a_unix_socket`, which fails without the fix.

**Rerun.** `connect_input_before_close.py` holds, also with `pause=0` and `control=1`.

**Cost.** On a Unix socket too, the command's exit waits for a service that reads slowly.
