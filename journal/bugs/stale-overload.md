# stale-overload: an overload outlasts an outage, and delays the dial after it

Status: fixed

In simulator seed 910005815, a stream that opened 16 s after a proxy outage of 94 s was refused as `network_unavailable` after 4 s, without a dial. Seed 910093885 did the same after a crash of all relays.

**Cause.** The idle client kept one link, whose last pong was late after a relay's fault, and so counted as [overloaded](../shared-queue.md). The proxy stopped before the next pong. Only a timely pong ends an overload, so the intervals between dials grew from 4.6 s to 30 s, and a waiting stream does not shorten them.

**Fix.** A dial that fails within the dial time ends the overload of a client without a connected link, because that refusal has crossed no queue. The traces of seeds 0 to 299 are unchanged.

That left outages that drop packets, which a model tester then showed as [core-2](core-2.md). Its fix replaces this one.

**Tests.** `an_overload_before_a_proxy_outage_delays_no_dial_after_it` and `an_overload_before_a_crash_of_all_relays_delays_no_dial_after_it` in the simulator.
