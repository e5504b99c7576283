# access-1: another local user gets in with a device-bound socket

Status: fixed

Found by a model tester of the client.

**How it showed.** `curl --interface lo` as another user read private pages, and the owner could be refused.

**Cause.** The `sock_diag` lookup used interface 0, under which the kernel does not find a socket that is bound to a device. A miss, and any error, counted as a closed socket, which passes unless another person has a process. That scan missed systemd-homed users and everyone under `hidepid`.

**Fix.** A miss is repeated under each interface index. An error other than `ENOENT` refuses. A `/proc` without process 1 counts as having other people, and so do user ids from 60000 to 61183. A system that cannot name owners at all refuses everyone unless `allow_other_users` is set.

Part of exception X31 remains. The kernel keeps no owner for a socket that was closed before the client accepted it. Such data is still delivered, one way, while no other person has a process. Refusing it would lose what the owner writes just before closing.

**Failed attempts.** None.

**Test.** `guards::owner_of_a_socket_that_is_bound_to_a_device_is_checked` of the interface tests. It fails with cdf109b.

**Rerun.** The three modes of `client/other_user_with_bound_socket.py` hold.

**Cost.** One more query for each interface after a miss, not measured. Sandboxes without `sock_diag` need `allow_other_users`.

**Later.** A connection without a known owner is always refused. See [data-34](data-34.md).
