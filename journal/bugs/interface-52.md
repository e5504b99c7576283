# interface-52: at a long RTT, a late attempt at a silent service still ends in a reset

Status: fixed

Found by a model tester of the routing fixes. It is a remainder of [interface-48](interface-48.md).

**How it showed.** With 4 or 5 connectors at an RTT of about 0.6 s, up to 5 of 40 requests got 502 "It may have carried out the request".

**Cause.** A stream that waited for a lookup between two attempts was not checked against the deadline of 28 s, and its next `Open` left after it.

**Fix.** The client checks the deadline wherever it gives a refused stream another session (client/requests.rs).

**Failed attempts.** None.

**Test.** The simulator's `routing::no_last_resort_attempt_starts_too_late_for_its_refusal` fails without the fix.

**Rerun.** The tester's `late_retry_reset.py` had no reset with `rtt=0.65` and with `rtt=0.6`.

**Cost.** None known.
