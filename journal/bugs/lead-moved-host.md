# lead-moved-host: moving or removing a real name resets SSH sessions

Status: fixed

A model tester of the fixes gave the lead, and the test reproduced it.

**How it showed.** Every stream that had been opened by that name was reset. cdf109b kept them.

**Cause.** The fix of [data-5](data-5.md), which keeps a pooled connection from carrying new requests to the previous service, applied to all streams.

**Fix.** The connector forgets a stream's name once the first bytes are neither HTTP nor TLS, or the service speaks first. Such a stream stays with its service, as after a change in DNS, and the policy still applies to it. A stream that has carried nothing is reset, because a browser opens those in advance.

**Failed attempts.** None.

**Test.** `interfaces::names::stream_that_is_neither_http_nor_tls_outlives_its_host`, which fails without the fix.

**Rerun.** The five cases of data-5 hold.

**Cost.** An open database connection goes on to the previous service, as it did with cdf109b.
