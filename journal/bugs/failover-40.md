# failover-40: an expired laptop cannot renew on a link on which it can enroll

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** At 128 kbit/s, after a policy change for 1,200 services, every renewal ended with "no reply within 30s".

**Cause.** One timeout covered the whole reply, which holds the credential and what the client lacks of the directory.

**Fix.** The timeout of every request to a controller, polls and enrollments included, limits the wait for each part of the reply. The controller still closes a connection after 10 minutes.

**Failed attempts.** None.

**Test.** `renewal::reply_that_keeps_arriving_outlasts_the_timeout` of weir-controller, which fails without the fix.

**Rerun.** `renewal_on_slow_link.py` holds: the laptop has access after 40 s, the time of the transfer.

**Cost.** None expected; not measured.
