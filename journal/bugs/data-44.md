# data-44: `weir connect` turns its TCP peer's reset into EOF

Status: fixed

Found by a model tester of the clients.

**How it showed.** After the application reset its connection during a download, the service read a clean EOF on 18 of 40 streams.

**Cause.** The kernel reports a reset once. If the download's write took the error, the upload's read returned 0. Only the socket to the client was guarded against that.

**Fix.** Both sockets use the same guard. Two neighboring faults are fixed with it: the command exited at the error without delivering the input that preceded the reset, and it missed a reset after its input's EOF while the service was silent.

**Failed attempts.** None.

**Test.** `connect_passes_on_the_reset_of_its_socket_beside_a_blocked_download` and `connect_notices_a_reset_after_the_end_of_its_input` of `interfaces::commands`. Both fail without the fix.

**Rerun.** `connect_on_socket.py mode=reset` gives 40 of 40 resets, also with `pause=0`.

**Cost.** If the service does not read the remaining input, the reset waits for it ([data-50](data-50.md)).
