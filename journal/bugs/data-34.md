# data-34: the owner's last writes are refused if the socket closes first

Status: fixed

Found by a model tester of the fixes.

**How it showed.** Under `hidepid`, 9 of 10 messages were lost that the only user wrote to a forward and closed while the client was paused for 0.3 s. Without `hidepid`, the same happened while another person had a process. Conversely, a daemon's user, or a person whose last process had exited, got in that way.

**Cause.** `sock_orphan` leaves a closed socket's `sk_uid` unchanged, and recent kernels report it. When the FIN is acknowledged, after the delayed ACK of about 40 ms, the socket becomes a time-wait entry, for which `inet_twsk_diag_fill` reports user 0. A client that accepted later could only guess from `/proc`. A client that ran as root had to guess even within that time, because older kernels report root for every closed socket.

**Fix.** On Linux the client starts a second process, `weir watch-backlogs`. It shares an epoll instance with the client, and holds no listener. If a connection has waited 5 ms in a backlog, it looks up the owner, and sends it through a pipe with the cookie of the waiting socket, which the kernel never reuses. The client uses that record if the kernel no longer knows. The client restarts the process if it ends. A probe at startup finds whether the kernel names the owners of closed sockets, and if so root's are trusted.

**An unknown owner.** A reset removes a socket from the kernel's table at once, as a close removes its owner on older kernels. If that happens before either process has run, the two users' connections are the same in all that the listener can read. Such a connection is refused and logged, on every system. The earlier rule delivered it unless another person might have a process, and always on Windows, so a daemon's user could send as the technician by resetting quickly. The price is the owner's own data in that case ([data-12](data-12.md)), for which TCP promises nothing after a reset. The same holds for a close if both processes are stalled for 40 ms.

**Failed attempts.** A socket filter on the listener that drops FINs until the accept: on the kernel of these tests, `SO_ATTACH_FILTER` on a TCP socket fails with `EPERM` for an ordinary user. It would also delay an early FIN by a retransmission timeout.

**Test.** `interfaces::guards::owner_of_a_socket_that_closes_in_the_backlog_is_known` fails without the fix, and `killed_backlog_watcher_is_restarted` without the restart. `connection_whose_owner_is_unknown_is_refused` stops both processes. No other fixture sets `allow_other_users` to avoid the check. Under Wine 10, a Unix process's connection is refused.

**Rerun.** `client/owner_cases.py mode=hidepid` delivers 10 of 10 messages in 3 of 3 runs. The script of access-1 holds. Since unknown owners are refused, that of data-12 delivered 224 of 300 messages without `allow_other_users`.

**Cost.** One more process and thread for each client that checks users, one read of a pipe for each connection, and a walk of the kernel's socket table at most every 5 ms for each port whose connections are waiting. Not measured.
