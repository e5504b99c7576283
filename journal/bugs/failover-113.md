# failover-113: held streams expire if all relays move to new addresses during a sleep

Status: fixed

Found by a model tester of the routing fixes. It is a remainder of [lead-replaced-relays](lead-replaced-relays.md).

**How it showed.** The old addresses dropped packets. Streams resumed 16 s after the wake, and were reset after sleeps of 55 to 59 s.

**Cause.** After a suspension the client asked a controller early only once dials had failed, and unanswered dials do not fail in time.

**Fix.** It also asks if it has no relay 2 s after the wake.

**Failed attempts.** None.

**Test.** The simulator's `routing::held_streams_need_a_controller_soon_after_a_sleep_if_no_dial_is_answered` fails without the fix.

**Rerun.** In the tester's `replaced_relays.py`, all six streams resumed, 2.7 to 3.3 s after the wake.

**Cost.** A client with held streams whose network returns slowly after a sleep may make one more request to a controller.
