# failover-115: a controller's large update delays the resumption of held streams on a slow link

Status: fixed

Found by a model tester of the routing fixes. The fix of [lead-replaced-relays](lead-replaced-relays.md) caused it.

**How it showed.** At 128 kbit/s, after an outage of 57 to 59 s in which 1,200 or 2,500 services were added, 4 of 128 streams were reset. Before that fix, none of 108 was.

**Cause.** The fetch for held streams had no size limit. If it connected first, the update filled the link and delayed the dials to relays.

**Fix.** It has the limit of the periodic fetch. An update above 8 KiB comes only with the next fetch, which a relay's answer cancels.

**Failed attempts.** None.

**Test.** `outdated_clients::first_fetch_for_a_held_stream_leaves_a_large_update_to_the_next` fails without the fix.

**Rerun.** In seven runs of the tester's `large_update_after_outage.py`, none of 140 streams was reset. They resumed after up to about 7 s, against 4.8 s at 1e1e704, and a few were interrupted again later. A build without this fetch did the same, so another change causes that. The script of [failover-113](failover-113.md) still passes.

**Remainder.** The links from before the outage expired just after it. Each penalized its relay, which canceled the build in progress, and with the dials of [failover-118](failover-118.md) 3 of 140 streams were reset. A link whose silence the client's own outage explains now penalizes nothing (client/blame.rs). `failure::roaming::a_link_that_expires_after_an_outage_cancels_no_build` fails without that. In three runs, all 60 streams then resumed within 7.8 s. A quarter had further waits of over 1 s later, as 6 of 40 had before both changes.

**Cost.** If all relays have been replaced and the update exceeds 8 KiB, held streams resume 7.5 to 15 s later, so an outage of over about 50 s can still end them.
