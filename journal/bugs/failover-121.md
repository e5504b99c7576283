# failover-121: a session gets no disjoint standby while load marks last

Status: fixed

**Found by.** A model developer, with the `relay_failure::busy_streams` tests on starved CPUs.

**Symptom.** In 4 of 180 runs, a client with six relays had no disjoint standby within 60 s. Each built one circuit, moved to it, and built no other.

**Cause.** The review that [failover-88](failover-88.md) allows during an overload first looked for a shorter preferred path, which shared relays with the old one. The session then had two subflows, so further reviews waited for the overload's end. So did those of a session whose only subflow was slow.

**Fix.** During an overload, a review only builds a standby that shares fewer relays. It is deferred by at most 10 s while the session is in use, its preferred subflow is not suspect, and it has no disjoint standby.

**Test.** `saturation::a_standby_that_shares_a_relay_is_replaced_during_a_lasting_overload` and `saturation::a_lasting_overload_allows_a_standby_and_no_shorter_path` fail without the fix.

**Rerun.** 0 of 180 runs failed under the same load. Of 4,000 seeds from 9121000, only 9122358 fails, as it does without the fix.

**Cost.** During a long overload, such a session sends a status query, and possibly a dial and a build, at most every 10 s. That includes every session in use in a network with fewer than six relays. A shorter path waits for the first review after the overload.
