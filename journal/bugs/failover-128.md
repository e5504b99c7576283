# failover-128: an idle session keeps a circuit on a draining relay

Status: fixed

**Found by.** A model developer, with `a_rolling_restart_of_relays_with_several_workers_interrupts_no_stream` on contended CPUs.

**Symptom.** A drain took the whole `drain_timeout`, and ended with one circuit.

**Cause.** A client removes a subflow only when the connector has acknowledged its `Routing`. Each removal changes the `Routing`, which an idle session does not send. So of two subflows through the relay, the second stayed until the session next sent anything.

**Fix.** A session whose draining subflow waits only for that acknowledgement asks for a reply.

**Test.** `failure::an_idle_session_removes_every_circuit_from_a_draining_relay` fails without the fix.

**Rerun.** Both rolling restart tests passed twice beside the other fault tests. None of 4,000 seeds from 9128000 fails.

**Cost.** One more round trip for such a session.
