# slow-proxy-rejections: a proxy's slow rejections are miscounted

Status: fixed

Found by a model tester with a mock proxy.

**How it showed.** A login backend that was down for 3 s, and rejected after 2 s, took a client offline for 31 minutes. A wrong password that was rejected after 12 s was sent 15 times a minute, and `doctor` said `port_blocked`.

**Cause.** An unanswered request delays the next by only 1 s, and each of those rejections counted as a further failure. A reply after the dial's timeout of 10 s was never read.

**Fix.** Overlapping requests count once if the password worked last time, and the reply is read for 60 s ([proxy logins](../proxy-logins.md)).

**Test.** In weir-transport: `proxy_login::rejection_that_arrives_after_the_step_timeout_is_recorded`, and the two tests of `dialer::login` whose names start with `slow_rejection`.
