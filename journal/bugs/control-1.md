# control-1: returning relays delete confirmed entries

Status: fixed

Found by a model tester.

**How it showed.** After `skip-catch-up`, a write between two polls of a returning relay made it truncate its log. 30 of 31 accounts were lost for good. regression-1 is the same bug, with a connector's directory as the write.

**Cause.** An upload compared each transfer with a stored log that changed under it, and took a fork for damage.

**Fix.** An upload only verifies, and is compared with the log once, at its end. Only a block with a bad signature or an incomplete entry is truncated. See [A relay's copy](../log-copies.md).

**Cost.** A merge replays the part of the branch that the log has merged before once more.

**Test.** `recovery_tests::no_history_of_polls_writes_and_disk_losses_drops_a_confirmed_entry` of weir-controller, and `merge::entry_that_is_written_during_an_upload_truncates_no_copy`.
