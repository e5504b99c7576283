# failover-79: a client does not recognize its own outage of about 4 s

Status: fixed

**Found by** a model tester of routing, whose description is lost. This is what a model developer then found in the same change, the fix of [failover-72](failover-72.md), so the tester's find may have been another.

**Cause.** A client knows of an outage under 4.5 s from a dial that took too long. A dial that replaced a stale one just after the outage connected at once, so the client did not get its 8 s, and any recent report reset its streams. Replacing dials in turn made that more frequent.

**Fix.** Canceling a stale dial while no relay is heard counts as evidence of the outage (client/entries/mod.rs).

**Test.** The simulator's `failure::roaming::a_stream_survives_an_outage_that_ends_just_before_a_stale_dial_is_replaced` fails without the fix.

**Rerun.** That of [failover-86](failover-86.md), which needs both bugs.

**Cost.** None known.
