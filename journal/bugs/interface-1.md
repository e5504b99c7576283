# interface-1: a client's SIGTERM drains nothing and hides `confirmed_offset`

Status: fixed

Found by model testers of the client and the request history.

**How it showed.** `weir connect` printed `confirmed_offset=unknown`, and `weir events` showed no reset.

**Cause.** Closing the ports also ended the tasks of their connections, before the streams were reset. The client had no drain.

**Fix.** A connection outlives its port. A stopping client closes its ports, refuses new streams, gives the open ones 3 s, resets the rest, and lets their reports out before it exits.

**Failed attempts.** None.

**Test.** `interfaces::commands::stopping_client_lets_streams_finish_and_reports_those_that_it_resets`, which fails with cdf109b.

**Rerun.** `client/client_stop_hides_offset.py` and `history/connect_offset_after_stop.py` hold. `scripts/check-promises --scenarios endpoint_failures overlapping_faults` passed once.

**Cost.** A client with open streams takes 3 s longer to stop.
