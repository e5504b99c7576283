# idle-session-end: an idle session is removed before a stream's `End` arrives

Status: fixed

In simulator seed 910005926 the client completed a stream, and the connector reset it at the lease, 60 s later. Both applications had all data and the FIN.

**Cause.** The client's `End` left as an answer and was lost with its circuit. A new circuit ended the client's outage, and carried the `End` again, into a degraded relay. With an `idle_circuit_timeout` of 2 s, the client removed the session before any reply, and its `Destroy` discarded the queued `End`. The default timeout is 15 minutes.

**Fix.** An idle session stays while an `End` is unacknowledged and a subflow is suspect. The subflow then answers or is removed, and the lease bounds an outage.

| Condition for keeping a session with an unacknowledged `End` | Seed 910005926 | Changed traces in seeds 0 to 299 |
|---|---|---|
| A subflow awaits a reply | Passes | 2 |
| A subflow is suspect | Passes | 0 |

The second is in use. It does not cover an idle timeout that expires before the new subflow becomes suspect. No seed has shown that case.

**Test.** `an_idle_session_is_not_removed_while_an_end_is_in_transit` in the simulator.
