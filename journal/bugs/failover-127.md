# failover-127: a client redials only the nearest regions

Status: fixed

Found by a model tester of the core.

**How it showed.** Clients lost their route to the nearest four or five regions. They never reconnected, and their streams were reset, although farther relays were reachable.

**Cause.** A stale dial was canceled without a record, so its successor went to the nearest region without a pending dial, which was the same one.

**Fix.** Until it has enough links, a client counts unanswered dials, and regions and their relays take turns (client/entries/dialing.rs). The nearest region keeps a dial, for the return of the client's own network.

**Failed attempts.** None.

**Test.** The simulator's `failure::roaming::a_stream_survives_the_loss_of_the_route_to_all_regions_but_the_farthest` fails without the fix.

**Rerun.** In the tester's `unreachable_entries.py`, all streams resumed: within 3.3 s with five of six regions blocked, 7 s after an outage as well, and 9.2 s with 11 of 12.

**Cost.** After a long outage, the first entry may be in any region, until the next review.
