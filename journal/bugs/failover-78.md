# failover-78: a lost link between relays resets the streams of a client with a new address

Status: fixed

**Found by** a model tester of routing, whose description is lost. This is what a model developer then found in the same change, the last fix of [failover-32](failover-32.md), so the tester's find may have been another.

**Cause.** A relay that answers a new dial shows that the client's own network had failed, and the client then gets 8 s. It withdrew that conclusion when a teardown named the relay, even if its links to other relays had failed too.

**Fix.** The conclusion is final if a link to another relay is late or has just closed (client/entries/mod.rs).

**Test.** The simulator's `failure::roaming::a_stream_survives_a_new_address_just_before_its_entries_lose_a_link` fails on 19 of its 30 seeds without the fix.

**Rerun.** With a new script for real processes, at four relays and an RTT of 300 ms, 2 of 10 streams were lost before the fix and 0 of 10 after it.

**Cost.** If two degraded entries leave no path, the reset can take 8 s longer.
