# lead-14-gossip: gossip bypasses a bandwidth limit

Status: fixed

A model tester found it by reading. In the simulator, 30 clients that fetched an update made a relay send 438% of its limit.

**Cause.** That of limits-16.

**Fix.** Clients' separate updates wait for turns at the limit, of which they get every second one. Other gossip counts as overhead. Pacing
that too caused failover-55 and access-25.

**Tests.** The simulator's `bandwidth_limit::directory_updates_count`, which fails without the fix.

**Reruns.** There is no script.

**Cost.** A large update takes longer through a limited relay. Updates to servers and to cdf109b clients can still exceed the limit briefly.
