# regression-1: a merge after `skip-catch-up` loses node keys and accounts

Status: fixed

Found by a model tester.

**How it showed.** In 7 of 30 recoveries in which a connector and the relays returned together, the relays truncated their logs.

**Cause.** That of [control-1](control-1.md).

**Fix.** The same.

**Test.** `recovery_tests::no_history_of_polls_writes_and_disk_losses_drops_a_confirmed_entry` of weir-controller.
