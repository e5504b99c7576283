# rollout-2: a removed connector leaves an endless gap

Status: fixed

Found by a model tester.

**How it showed.** Every query after the removal of a dead connector had `not_delivered` with no end.

**Cause.** The gap did not know when the connector was revoked.

**Fix.** The log gives each connector's periods of enrollment, and a gap ends 5 s after one does.

**Test.** `access::process_that_the_record_lacks_is_a_gap_and_a_removal_ends_it`.
