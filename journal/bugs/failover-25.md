# failover-25: the first `weir connect` with an expired credential fails

Status: fixed

**Found by** a model tester of admission. At 700 ms it failed although the renewal succeeded.

**Cause.** By reading: the timeouts of 5 and 2 s after a refusal ran during the renewal, and refusals of dials with the old credential counted against the new one.

**Fix.** Streams wait while a renewal is in progress. A new credential restarts their timeouts, and replaces the dials of an outdated one. A client without a link renews at the first refusal.

**Test.** `control_plane::outdated_clients::stream_waits_for_a_slow_renewal_of_an_expired_credential` fails with cdf109b.

**Rerun.** `admission/expired_first_connect.py` holds.

**Cost.** If the controller does not answer, the refusal comes when that attempt fails, within 30 s.
