# limits-12: a service's rate limit is shared by stream

Status: fixed

Found by a model tester of connector. Two clients got 19.9 and 0.1 Mbit/s, and keystrokes took 1.3 s.

**Cause.** The limiter had one queue of streams.

**Fix.** The client that has moved the fewest bytes gets the next turn. Within a client, streams that were idle alternate with backlogged
ones.

**Tests.** The two tests of `pump::rate_limit` in weir-endpoint, which fail without the fix. Separately,
`faults::limits::a_service_rate_limit_holds_over_all_workers_and_is_shared_by_their_streams` had once measured 115% on a loaded host, before
this change. It sampled at the client, so bytes that had passed the limiter before the first sample counted in the interval; that cause was
read, not reproduced. It and `a_service_rate_limit_holds_in_each_direction` now bound the total since the last poll that found no stream at
the connector, with a burst of 50 ms instead of 250. A model tester had found a first version, which counted from the generator's start, to
be less strict.

**Reruns.** `connector/rate_limit_shares.py`: 10.00 and 9.99 Mbit/s, and a median echo of 12 ms.

**Cost.** A few map operations for each turn. Not measured.
