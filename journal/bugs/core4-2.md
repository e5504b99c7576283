# core4-2: a connector's backoff skipped the second before its streams' reset

Status: fixed

**Found by** a model tester, on real processes. A proxy that reset the connector's links for 3.0 s lost every stream in 2 of 4 rounds, and one of 3.5 s in all 4. The stated limit is 4 s.

**Cause.** Each relay's backoff doubles from 100 ms, and all start together. So no dial fell between about 3 and 4.4 s, and clients reset as `connector_closed` at 4.1 s.

**Fix.** Until that reset is past, a connector without any link dials a random relay every 150 ms, whatever its backoff. A relay that was silent, has refused it or has asked for a delay is left out.

**Failed first.** Without a pause of 450 ms for each relay, a seed with one refusing relay exceeded the simulator's limit on dials.

**Cost.** Up to 35 more failed dials for each outage.

**Test.** `a_proxy_of_the_site_that_returns_before_the_reset_is_due_loses_no_stream` in `weir-sim`.
