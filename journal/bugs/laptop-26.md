# laptop-26: a killed client leaves a connection with no EOF and no reset

Status: fixed

Found by a model tester.

**How it showed.** In 3 of 499 kills, an application had the whole reply and stayed in FIN-WAIT-2.

**Cause.** Probably the client died between reading the mirror's FIN and writing it. Linux sends no reset for a socket that has sent everything.

**Fix.** After the last segments have passed, the helper aborts the mirrors and then every application's socket that remains.

**Cost.** Two runs of `ss` at the end of a session. It needs `CONFIG_INET_DIAG_DESTROY`.

**Test.** `no_socket_waits_for_a_device_that_has_gone` in `networks::tun::connections`.
