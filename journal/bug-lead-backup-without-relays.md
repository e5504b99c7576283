# lead-backup-without-relays: a backup from before the first relay is served without a report

Status: open

Found by a model tester of the operator's tools.

**How it showed.** The controller ended its catch-up after `catch_up_period` and answered from the backup, although relays with a newer directory existed. It takes a new disk, and relays that do not poll in that time. Their directory is merged once they do.

**Cause.** Such a backup lists no relay to wait for.

**Fix.** None.

**Failed attempts.** A database that had been served from another disk was made to wait for a relay or for `skip-catch-up`. That also stopped the documented restoration of a network that has no relay yet, and failed four existing tests, so it was undone. The two cases have the same key, database and silence, so a controller must wait in both or in neither.

**Test.** `known_issues::backup_that_lists_no_relay_waits_for_a_report` of weir-controller, which is expected to fail.

**Rerun.** No script shows it; the test reproduces it on a real controller.

**Cost.** None.
