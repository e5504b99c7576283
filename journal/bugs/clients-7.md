# clients-7: UDP into a rate limit queues for seconds

Status: fixed

**Found by** a model tester. A sender above a service's `rate_limit` saw a median delay of 8.4 s at 128 kbit/s, and 1.2 s at 1 Mbit/s. The other direction added under 0.1 s.

**Cause.** The limit decided how much the connector took from the stream. The datagrams waited in the stream's window of about 150 KB, where nothing ages them.

**Fix.** A flow with a limit takes all that arrives into a queue of the kind that the other direction has, and the limit's turns release it from there. The first datagram of that queue is kept, because the turns of a low limit can be more than 50 ms apart, and a flow beside a transfer would then deliver nothing.

A smaller window was rejected: it must cover the round trip at the whole rate, and a flow's share can be far lower than that.

**Cost.** The excess now crosses the site's link before it is dropped, within its client's share of that link, and the access record counts it. A burst that the limit cannot carry within 50 ms loses its end.

**Tests.** `networks::tun::flows::datagrams_beyond_a_rate_limit_are_dropped_instead_of_queued`, and `flow::pacer::tests` of weir-endpoint.
