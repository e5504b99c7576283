# failover-36: an entry relay that is cut off from the others locks out its clients

Status: fixed

**Found by** a model tester of core. 40 of 60 requests failed or took over 5 s.

**Cause.** Each failed build blamed a healthy neighbor, so the isolated relay stayed the best entry.

**Fix.** The client records which relays each entry cannot reach. If those are all the last relays of a site, it leaves that entry, prefers another region, and withdraws the penalties that came from it (client/isolation.rs).

**Test.** The simulator's `routing::clients_leave_entry_relays_that_are_cut_off_from_the_others` fails without the fix.

**Rerun.** The tester's `isolated_entry.py` holds, also with `cut_count=3` and `has_streams=1`.

**Cost.** If the last relays have really all failed, a client changes its entry once or twice in 20 s while it tries that site.
