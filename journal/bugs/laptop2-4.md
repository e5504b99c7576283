# laptop2-4: a new helper with the previous release's client fails half of the public lookups

Status: fixed

Found by a model tester.

**How it showed.** After `weir tun install` and before the client's restart, 32 to 49 of 100 lookups failed.

**Cause.** The old client received some of the router's sockets, and refused the queries that it read from them.

**Fix.** Those sockets come with a second message, whose descriptors an old client discards. Sent with a single byte, they made the old client's read end early and stall.

**Cost.** None.

**Test.** The tester's script, with the released binary. The repository has no test of it.
