# failover-107: among three relays, a service's connection outlives its stream by up to 17 s

Status: specified behavior, not fixed

**Found by.** A model tester of the fix of [failover-70](failover-70.md), which had caused it.

**Symptom.** A client was killed just after a relay had been cut off for 2.5 s, and the service was reset after 17 s. With one relay cut off from the other two, it took 20 s.

**Cause.** The connector held a session for as long as three relays answered, which they also do in these cases.

**Fix.** That part is undone. The hold again ends 4.5 s after the report.

**Failed attempt.** Holding longer only after a further handshake or link failure. The ends then disagreed, and two recorded seeds both lost a stream and waited over 5 s.

**What remained.** A relay that answers both ends and reaches no other relay looks degraded, so the reset comes after up to 6.7 s.

**Tests.** In `failure::degraded`, `a_client_that_dies_after_a_short_cut_among_three_relays_is_reset_within_5_seconds` and `a_relay_among_three_that_reaches_no_other_relay_extends_the_hold_only_up_to_its_limit` fail without the fix. `failure::known_issues::a_relay_among_three_that_reaches_no_other_relay_resets_within_5_seconds` shows the rest.

**Rerun.** The tester's scripts: the service is reset after 3.7 s and 6.5 s.

**Cost.** The streams that the longer hold saved are lost again.

**With [leases](../leases.md).** In both cases the connection now stays for the lease, or until the client restarts. The tests run with a lease of 5 s, with which `failure::degraded::a_relay_among_three_that_reaches_no_other_relay_resets_within_5_seconds` passes too.
