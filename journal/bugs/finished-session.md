# finished-session: a connector holds an empty session for the whole lease

Status: fixed

A regression of [leases](../leases.md). `streams_aborted_while_stalled_leak_no_credit_memory_or_descriptors` failed in three of four runs of CI, with one session, no stream and 220 bytes left at the connector. No data was lost.

**Cause.** The connector's `End` answers the client's, and asks for no acknowledgement. A client with a short `idle_circuit_timeout` destroyed its circuits first. The connector then kept the session for its lease, to deliver that `End`.

**Fix.** A session without streams whose last circuit ended as `finished` has only the idle lease.

**Test.** `a_session_that_its_client_has_finished_is_not_held_for_the_lease` in the simulator.
