# failover-98: a stream is refused while an update adds the only relays of a healthy replica

Status: fixed

Found by a model tester of the routing fixes. The fix of [interface-27](interface-27.md) brought it back from cdf109b.

**How it showed.** During a large update at 128 kbit/s, 18 of 18 streams were refused as `service_down`.

**Cause.** The client took the update for irrelevant if it knew every connector in an answer, even beside unknown relays.

**Fix.** Every status in the answer must verify under the client's directory.

**Failed attempts.** None.

**Test.** The simulator's `routing::a_refusal_waits_for_an_update_that_adds_a_relay`, which fails without the fix.

**Rerun.** The tester's `large_update_repairs.py case=relay` serves 6 of 6 streams, after about 14 s.

**Cost.** A refusal waits for an update that adds a relay.
