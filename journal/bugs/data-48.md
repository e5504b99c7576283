# data-48: `weir connect` withholds its input's EOF while its output is blocked

Status: fixed

Found by a model tester of the clients.

**How it showed.** With pipes or a file as input, the service read no EOF while 64 KiB of output were unread.

**Cause.** The fix of [data-44](data-44.md) checks an EOF under a lock that a write holds. Input and output shared that lock even if they were not one socket.

**Fix.** They share it only if they are.

**Failed attempts.** None.

**Test.** `interfaces::commands::connect_passes_on_the_end_of_its_input_beside_a_blocked_output`, which fails without the fix.

**Rerun.** `connect_eof_behind_blocked_output.py` holds.

**Cost.** None.
