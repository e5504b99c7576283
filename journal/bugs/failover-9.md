# failover-9: one lost keepalive holds a link at 3 kB/s

Status: fixed

Found by a model tester of review. A healthy link stayed at 3 kB/s for 85 s.

**Cause.** A keepalive's record has no offset and no sending rate. Its loss set the estimated limit to 0, and a cap grows only by multiplication.

**Fix.** The rate controller ignores the loss of a keepalive, as it already ignored its delivery.

**Test.** `link::rate::tests::a_lost_keepalive_does_not_change_the_loss_cap`. Before the fix the cap fell to 0.

**Rerun.** `review/lost_keepalive.py` holds.

**Cost.** None.
