# failover-52: a client that dies without a circuit keeps the service's connection for 68 s

Status: specified behavior, not fixed

Found by a model tester that checked [the rule for resets](failover-1.md), which caused it. cdf109b reset after about 5 s, and lost sleeping clients' streams instead.

**Cause.** Only a circuit can tell the connector of a client's death. A connector with three relays took every missing client for asleep.

**Fix.** If several relays have failed, and the client was awake then, the connector resets after 4.5 s, plus ten round trips above an RTT of 150 ms, unless a relay is back or the fault was the site's own.

**What remained.** Two cases are held for 68 s:

- An idle client dies just after all its entries have crashed. It sends no packet to any live node, and neither does one that is suspended at that moment, whose streams must survive. No design can separate them.
- A client dies after one relay has taken all its circuits, and before it has built another. That needs a network of four relays, or a session without a standby.
  Resetting if the client had just answered was tried, and lost the streams of clients that went to sleep then ([failover-22](failover-22.md)).

`failure::roaming::a_service_is_reset_within_5_seconds_if_its_client_dies_without_a_circuit` showed the second.

**Test.** `a_service_is_reset_within_5_seconds_if_its_client_is_lost_with_the_entry_relays` in the simulator. It failed before the fix. The deadline also exposed that one
stalled build blamed its relays again at every attempt, which is fixed with it (seed 7228606).

**Cost.** The open part of failover-22.

**With [leases](../leases.md).** The connection now stays for the whole lease, 15 minutes by default, after any death of a client. It ends sooner if the client restarts, or if a live client needs its resources. With `roaming_timeout = "5s"` the reset comes within 5 s, and both tests above run and pass with that setting.
