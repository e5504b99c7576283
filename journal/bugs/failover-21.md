# failover-21: at the circuit limit, a new address resets every stream

Status: fixed

Found by a model tester of streams.

**Cause.** The circuits of the old address counted against those that would replace them.

**Fix.** A session that has a counted circuit may add one beyond the limit. The new one inherits the count of the first that ends. If none has ended after 8 s,
the connector's next sweep destroys a standby. New sessions are still refused. Relays had the same mistake, and now close the silent links of a client that is at its limit.

**Test.** `endpoints::identity_limits::sessions_at_the_connectors_circuit_limit_survive_a_new_address` and `sessions_at_every_relays_circuit_limit_survive_a_new_address` in the simulator. Both failed before the fix.

**Rerun.** `streams/roaming_at_limit.py`: 0 of 16 reset, and all resumed within 2.4 s.

**Cost.** One circuit for each session above the limit, for up to 13 s.
