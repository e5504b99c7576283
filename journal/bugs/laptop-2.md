# laptop-2: a slow reader on the TUN device loses the data before a service's reset

Status: fixed

Found by a model tester.

**How it showed.** An application that read 1,000 bytes a second got 125,000 of 600,000 bytes. Through SOCKS5 it got all.

**Cause.** The client looked for the application's socket at its own socket's peer address. On the device that is the service's, so reads were invisible and the timeout of 30 s applied.

**Fix.** The stream knows the application's address.

**Cost.** None.

**Test.** `slow_reader_and_half_closed_connection_lose_nothing` in `networks::tun::connections`.
