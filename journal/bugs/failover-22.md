# failover-22: a relay failure at the start of a client's sleep resets its streams

Status: fixed

Found by model testers of streams and of history.

**Cause.** The last circuit ended before the entry relay had reported the client's silence, so the connector held the session for only 4.5 s.
A first fix guessed from the timing of replies whether the client had been awake. It still lost an idle stream whose relay hung up to 2 s before or after the start of a sleep,
and an active one in a shorter period.

**Fix.** A client with sessions has two entry relays, so one relay's failure cannot cut it off. If one relay explains every failed link that the connector knows of,
and three others work, it holds the session for the roaming timeout, whatever the timing. The guess remains only for several failed relays.

**What remained.** A stream is reset if the relays of all its circuits, two or more, go silent from 2 s before to 3 s after the start of a sleep or outage, as measured in the simulator.
When those are the client's entries, no packet from the client or from them reaches any other node. The same is true of a partition around the client and its entries
([failover-53](failover-53.md)), which must reset within 5 s. The partition is one fault and the other case three, so the connector resets.
When they are later hops, the entries could tell the two apart, but they do not know the connector. Flooding each silent client to all connectors was not tried.

**Tests.** In the simulator, `failure::roaming::a_stream_survives_a_relay_crash_at_the_start_of_a_sleep`, and `a_stream_survives_a_relay_that_hangs_around_the_start_of_a_sleep`,
of whose 144 cases 52 failed before this fix. `failure::roaming::a_stream_survives_the_loss_of_both_entries_at_the_start_of_a_sleep` showed the rest.

**Rerun.** `streams/crash_during_sleep.py`: 0 of 8 reset. `history/relay_failure_during_sleep.py`: 0 of 3.

**Cost.** A client that dies after one relay has taken all its circuits, and before it has built another, now looks asleep. Its service's connection stays for 68 s,
so part of [failover-52](failover-52.md) is open again. A late reset of a dead client's stream does less harm than the loss of a live one.

**With [leases](../leases.md).** The connector no longer tells a partition from a sleep: it holds both for the lease. The guesses above are deleted, and the test of the remainder passes.
