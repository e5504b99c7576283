# control-13: during a merge, only the controller holds the relays' entries

Status: fixed

Found by a model tester.

**How it showed.** The controller's disk was lost again within a round trip of a merge, and 10 of 10 confirmed accounts with it.

**Cause.** Each relay truncated its branch before it had the merged log.

**Fix.** It writes the merged log to a second file, and renames that over its copy at the end. See [A relay's copy](../log-copies.md).

**Cost.** A relay needs room for two copies during a merge. One of version 0.3.0 still truncates.

**Test.** `recovery_tests::no_history_of_polls_writes_and_disk_losses_drops_a_confirmed_entry` of weir-controller, which checks each relay's file after every poll.
