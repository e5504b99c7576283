# limits-20: equal clients' rates differ by last relay

Status: fixed

A model's review found that 82d8fe5 had replaced a failing assertion. With it, the simulator's slowest of 100 uploads got less than a third
of the mean on seeds 2, 4 and 8.

**Cause.** Links that share a port converged to equal rates, however many clients each carried.

**Fix.** A backlogged link's queue target is weighted by its waiting accounts, below the same maximum. That exposed another fault in
`a_greedy_client_gets_one_share_of_a_link`: a congested session built more than 8 subflows, and the connector evicted one that the client
then used. The client now stops building at that limit.

**Tests.** `least > mean / 3` is restored, and `saturation::uploads_share_a_connectors_port_whatever_their_last_relay` checks it on seeds 1
to 8. It fails without the fix.

**Reruns.** The slowest upload now gets 82 to 99% of the mean on those seeds.

**Cost.** A full port with many transfers holds up to 4 ms more queue (calculated).

## With one controller for the port

Equal clients' downloads still differed threefold. See [shared-bottleneck.md](../shared-bottleneck.md) and `shared_port::clients_get_equal_shares_of_a_sites_port_in_both_directions`.
