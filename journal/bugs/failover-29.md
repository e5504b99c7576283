# failover-29: with a circuit limit of 1, drains interrupt streams

Status: fixed

Found by a model tester of relay.

**Cause.** Standbys that also crossed the draining relay filled the limit at every other relay. A standby's failed build could also set a backoff of many
seconds just before the move.

**Fix.** A client whose urgent build meets the limit destroys a standby on that link and tries again. A failed build gets the short backoff if a move is scheduled.

**Failed attempts.** Penalizing the refusing relay as well made the draining one look better. An immediate second `Create` was refused again.

**Test.** `endpoints::identity_limits::a_drain_interrupts_no_session_at_a_circuit_limit` in the simulator. It failed before the fix.

**Rerun.** `relay/drain_at_circuit_limit.py`: 0 of 40 interrupted, and drains of at most 3 s.

**Cost.** None known.
