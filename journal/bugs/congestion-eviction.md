# congestion-eviction: overload evicts the streams of online clients

Status: fixed

**Found by** a model, in the run at [five times the load](../beyond-target.md). 584 streams were lost, 485 of them before any fault.

**Cause.** Full queues silenced online clients for over 4.5 s, so their sessions were parked. Two connectors had streams on 3/4 of their descriptors, and each new open
evicted a parked session. So the overload replaced old streams with new ones, where it should have refused the new ones.

**Fix.** Streams that return from an outage of under 30 s are the connector's own evidence that silent clients are alive. For 4.5 s after a return, no session that failed within 30 s is evicted,
unless those have over 8 times as many streams as have lately returned. A service's `max_streams` applies the same rule to that service's streams alone.

In the overload's records, a connector had at most 1.6 parked streams for each recent return. One laptop that wakes every 3 s spares about 20.

| Option | Result |
|---|---|
| A fixed minimum age | Not built. It would delay the eviction of a killed client on a quiet network |
| Any return spares all sessions, at all limits | A model tester showed that three sleeping laptops of another service then kept a live client out for 32 s instead of 4.6 |
| The same without `max_streams` | That limit still evicted online clients after 4.5 s, and one laptop still held the other limits for 30 s |
| Returns spare in proportion, and by service | A model tester showed that two flaky laptops still let a killed client hold `max_streams = 8` for 33 s |
| **The same, but a client that has closed its link is not spared** | Chosen. 487 of the overload's 508,000 interruptions had that cause, and those streams can be evicted after 4.5 s |

**Cost.** While other streams return, a silent client's streams can keep new ones out for 30 s instead of 4.5. At a small `max_streams`, two laptops that keep waking suffice.

**A regression of that fix.** A client that had closed its link sorted as 30 s older. A model tester showed in 3 of 3 runs that one whose links were reset for 8 s was evicted before one that had been silent for 20 s.
Such a session now keeps its position in the order, and only is not spared.

**What cannot be fixed.** A client that is silent for over 30 s, or alone, looks like one that sleeps. It loses its streams to new ones at a limit. [Run again](../beyond-target.md#on-e816555c), the overload evicted no stream.

Nor can the earlier promise return, that parked sessions never keep a live client out. Take a service at `max_streams` with one parked session, and a new open. In one history that client returns a second later,
and in the other never. The connector has observed the same in both, so it either loses an online client's streams in the first, or refuses the open in the second. A refused open can be repeated, and a lost stream cannot.

| Not built | Reason |
|---|---|
| Spare only for twice the longest outage that has lately ended | While queues grow, the outages that have ended are the short ones. It would evict online clients at the start of each overload, to shorten the refusals from 30 s to 9 s at best |
| Admit the open beyond the limit | `max_streams` protects a service that has no further connection to give |
| Evict a client that has closed its link before it is parked | A proxy's restart of under 4.5 s would lose its streams. So the congestion test expects no open to succeed in the 4.5 s after its kill: those could only evict a client that returns |

**Tests.** `failure::parking::new_streams_evict_no_client_of_a_congested_network_but_one_that_stays_away` and `a_few_returns_keep_no_new_stream_out_for_an_absent_client` in the simulator, and
`only_a_services_own_returns_spare_its_sessions_at_its_limit` in `weir-proto`. For the order, `a_client_whose_links_were_closed_is_not_evicted_before_an_older_silent_one` and
`a_closed_link_ends_a_sessions_sparing_and_keeps_its_order`. `failure::parking::known_issues` shows the refusal.
