# failover-52: a client that dies without a circuit keeps the service's connection for 68 s

Status: fixed

Found by a model tester that checked [the rule for resets](bug-failover-1.md), which caused it.

**Cause.** A connector with three relays took every missing client for asleep.

**Fix.** It does so only if the client may have been silent before the failure: a reply was already overdue, or a relay crashed and the client had not answered in the last 0.4 s.
Otherwise it resets after 4.5 s, plus ten round trips above an RTT of 150 ms, unless the relay is back or the fault was the site's own.

**What no design can separate.** An idle client that dies in the moment in which its entries crash sends exactly what one does that has just gone to sleep. It is held.

**Test.** `a_service_is_reset_within_5_seconds_if_its_client_is_lost_with_the_entry_relays` in the simulator. It failed before the fix. The deadline also exposed that one
stalled build blamed its relays again at every attempt, which is fixed with it (seed 7228606).

**Rerun.** `reset_deadline.py`: 3.4 s after a cut of the entry, and 4.4 s after a kill of both.

**Cost.** Part of [failover-22](bug-failover-22.md) is open again.
