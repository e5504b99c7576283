# false-route-change: packet loss makes a client adopt a workaround

Status: fixed

Found by a model tester with a link emulator.

**How it showed.** On a lossy link without any filter, a client logged `route_changed`, closed its links, and used a WebSocket or small segments for at least 10 minutes.

**Cause.** A comparison probed each route once, so the plain route lost whenever its probe alone stalled.

**Fix.** The stalled route is probed again as soon as another has passed ([path checks](../path-checks.md)). Three stalls by chance in a row still change the route.

**Test.** `path_check::route_that_stalls_by_chance_is_kept_if_it_passes_after_another_has` of weir-transport.
