# limits-13: clients that pause get several shares of a bandwidth limit

Status: fixed

Found by a model tester of relay. They got 388% of a share, and steady ones 71%.

**Cause.** One idle second earned 128 KiB of turns ahead of the others, however small a share was.

**Fix.** An account earns those turns at the rate of an equal share.

**Tests.** The simulator's `bandwidth_limit::clients_that_pause_between_requests_get_no_more_than_others`, which fails without the fix.

**Reruns.** `relay/bandwidth_limit_shares.py`: 78% and 102%.

**Cost.** Repeated requests are slower on a crowded relay. An account whose circuits have all ended starts with the full allowance again.
