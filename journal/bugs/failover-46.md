# failover-46: streams are reset when a connector moves to other relays

Status: fixed

**Found by** a model tester of core. Among 60 relays, up to 20 of 20 streams were reset after the connector lost its links.

**Cause.** There were two. An answer omits the relays that no longer lead to a site, so a client tried each from its cache. After that was fixed, 3 of 5 runs still lost every stream: if the lost relays' backoffs ended before the connector's next tick, it dialed only those again, and attached elsewhere after 5 s instead of 2.

**Fix.** A client drops each cached status that lists a queried site's connector and is missing from the answer. While a connector has fewer than three relays, it dials replacements beside the relays that have failed.

Dialing replacements after every failure was tried first. It changed the paths in `paths::third_entry_returns_to_the_second_nearest_region`, and no stream needs it.

**Test.** The simulator's `routing::a_build_skips_the_relays_that_a_connector_has_left` and `routing::a_connector_dials_other_relays_beside_those_that_it_has_lost` fail without the fix.

**Rerun.** The tester's `stale_attachments.py` held in 5 of 5 runs, and once with `fault=forget`.

**Cost.** Up to twice `relay_count` dials at a time after a connector has lost most of its links.
