# links-3: a closed silent link left a socket that retransmitted for hours

Status: fixed

**Found by** a model tester. After laptops had lost their network, each of their relay's sockets still sent a packet a second 22 minutes later.

**Cause.** Silence limits `TCP_RTO_MAX_MS`, which would make the kernel give up early, so `TCP_USER_TIMEOUT` was set to 24 hours. A closed socket keeps both.

**Fix.** That timeout is the link's grace period and a minute. Restoring the options at the close would have missed a process that is killed.

**Test.** `a_limit_on_the_retransmission_timeout_ends_a_minute_after_the_grace` in `weir-transport`.
