# control-12: a relay with an empty log votes

Status: fixed

Found by a model tester.

**How it showed.** Of three relays, one had missed a revocation, one had lost its log and one was slow. The restored controller became ready, and the revoked token enrolled.

**Cause.** A poll did not say that a copy had lost entries or could not be read.

**Fix.** `control-log.end` records where the copy ended. A copy that lacks that position is partial, and counts only once every relay has reported. See [A relay's copy](../log-copies.md).

**Cost.** A controller that restarts with one relay down waits for it, or for `skip-catch-up`, if the others' whole copies are no majority. A relay that has never polled has none.

**Test.** `recovery_tests::relay_that_has_lost_entries_votes_only_when_all_have_reported`, and the model beside it.
