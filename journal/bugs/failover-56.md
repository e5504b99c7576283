# failover-56: a stream is refused although the network has just returned

Status: fixed

A model found it in the simulator. After an outage of 48 s and a new address, a new stream was refused as `network_unavailable` 4 s later.

**Cause.** The refusal rested on dials from before the request, which never complete after a change of address. A stale dial was replaced only at the limit of concurrent dials,
so not while the other relays were in their backoff, and never by a client that had started offline. At an RTT of 700 ms, the 4 s were too short for a replacement.

**Fix.** An offline client also replaces the newest dial when it has no other relay to dial, and without an RTT once dials have failed. A dial from before the request is replaced after 1 s and four round trips.
While a dial is pending, the refusal waits for twice that time, within 4 to 12 s.

**Test.** `endpoints::identity_limits::a_stream_opens_after_an_outage_whatever_the_age_of_the_pending_dials`. Before the fix, 54 of its 180 cases failed.

**Reruns.** It has no script for real processes.

**Cost.** On a network that drops all packets, the refusal takes 6 s for a client that has never been online, and 7.6 s at an RTT of 700 ms, instead of 4 s.
