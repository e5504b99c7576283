# failover-56: a stream is refused although the network has just returned

Status: open

A model found it in the simulator, when the fix of limits-14 shifted the clients' random values. After an outage of 48 s and a new address,
a new stream is refused as `network_unavailable` 4 s later.

**Cause.** The trace shows a dial 0.2 s before the network returns, which never completes, and none in the next 4.2 s. Probably
`replace_stale_dial` does not run or spares that dial, while the other relays are not eligible.

**Fix.** None was tried.

**Tests.** `endpoints::identity_limits::known_issues::a_stream_opens_after_an_outage_of_48_seconds` is expected to fail.

**Reruns.** It was not tried on real processes.

**Cost.** None.
