# failover-110: builds keep crossing a hung region

Status: fixed

Found by a model developer, in a rerun of [failover-103](failover-103.md).

**How it showed.** One of two regions hung soon after a client's outage. In 2 of 6 runs a stream did not resume in time. One client built 35 circuits in 14 s, through two hung relays in turn, and its stream was reset.

**Cause.** The outage had left the session's circuits marked as degraded. Their relays, which worked, then ranked below every failed relay but the one that was reported last.

**Fix.** During an outage, each penalized relay that an entry cannot reach weighs as much as the last one (client/planning.rs).

**Failed attempts.** Ignoring the degradation after two failed builds saved no stream in the simulator, and lost three more of 300 in one scenario.

**Test.** The simulator's `routing::builds_for_a_degraded_session_leave_a_hung_region` has the 3 of 300 seeds that lose their stream without the fix. With it, none of the 300 does. A similar scenario with `standby_circuits = false` lost 14 streams before and 13 after, which was not traced.

**Rerun.** The tester's `relay_failure_after_outage.py roam=0` passed 4 of 4 runs.

**Cost.** None known.

**With [leases](../leases.md).** The similar scenario can no longer lose a stream either, because failed builds are no input of the reset rule.
