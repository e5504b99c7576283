# access-25: with a bandwidth limit, a revocation waits behind clients' updates

Status: fixed

Found by a model tester of the relay's fixes. A revoked client's stream ran for another 22 to 27 s.

**Cause.** The fix of lead-14-gossip.md queued large gossip to relays and connectors with the updates of all clients.

**Fix.** Gossip to relays and connectors does not wait. It is charged afterwards, for one second at most; with ten, a simulated relay then
sent only 64% of its limit.

**Tests.** The simulator's `bandwidth_limit::a_revocation_behind_a_large_update_does_not_wait`, which fails without the fix.

**Reruns.** `revocation_behind_client_updates.py`: every node had the revocation after 0.6 s.

**Cost.** A relay can exceed its limit by one copy of an update for each link to a server.
