# failover-129: the end of a drain resets opens that never reached the service

Status: fixed

Found by a model tester of the clients and connectors. cdf109b has it too.

**How it showed.** One of two connectors had a silent target, and its drain ended while connects were pending. 10 of 10 requests got 502 without `Weir-Reason`, and none went to the healthy replica.

**Cause.** The connector reset every stream, and a client repeats only a refused one.

**Fix.** It refuses the streams that the service has not accepted, as `draining`.

**Failed attempts.** None.

**Test.** `interfaces::connector_state::end_of_a_drain_refuses_a_stream_that_the_service_has_not_accepted`, which fails without the fix.

**Rerun.** `pending_open_at_drain_end.py` has 10 of 10 requests served, also with `second_signal=1`.

**Cost.** If the cancelled connect has just completed, the service sees a connection without data before the replica's, as after a connect timeout.
