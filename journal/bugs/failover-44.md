# failover-44: streams time out if a site's nearest relays are full

Status: fixed

**Found by** a model tester of core. Three full relays were tried in turn for 30 s, although three others had room.

**Cause.** A refusal's penalty of 3 s ended at about the time that its retry delay allowed the next build.

**Fix.** Other paths are preferred to a relay that refused as `Busy` or `BufferLimit` for 30 s. A session's first four builds do not wait for the retry time of `BufferLimit`.

**Test.** The simulator's `routing::streams_take_a_detour_around_the_full_relays_of_their_site` fails without the fix.

**Rerun.** The tester's `full_region.py` holds: served after 1.5 to 1.8 s.

**Cost.** New circuits may take a longer path for 30 s after one refusal. A restart storm was not measured.
