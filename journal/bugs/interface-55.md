# interface-55: a late refusal of a silent service still becomes a reset

Status: open

Found by a model tester of the clients and connectors. It is a remainder of [interface-48](interface-48.md) and [interface-52](interface-52.md), and cdf109b has it too.

**How it showed.** With 3 connectors, a silent service, and a stall of the client's link for 2 s around second 28, up to 3 of 10 requests got 502 without `Weir-Reason` instead of 504. At an RTT of 1.3 s with no fault, 1 of 40 did. The answer says that the service may have the request, so it errs on the safe side.

**Cause.** The last refusal has a fixed `REFUSAL_MARGIN` of 2 s to arrive before the open times out.

**Fix.** None was tried.

**Test.** The simulator's `routing::known_issues::a_silent_service_is_refused_at_an_rtt_above_one_second` is expected to fail. Ten stalls in the simulator did not show the bug.

**Rerun.** `delayed_open_reset.py` has 3 of 10 requests reset.
