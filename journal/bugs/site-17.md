# site-17: each upgrade allows the kernel's receive buffers to grow again

Status: fixed

**Found by** a model tester. After four upgrades, stalled streams held 37 MiB in the kernel, against a budget of 8.

**Cause.** A successor counted a socket's growth only when it read the socket, which it never does for a stalled stream.

**Fix.** It counts the growth when it restores the socket.

**Cost.** One system call for each socket while the streams are stopped.

**Test.** `faults::upgrade::a_successor_counts_the_receive_buffers_of_stalled_streams`.
