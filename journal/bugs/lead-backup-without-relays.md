# lead-backup-without-relays: a backup from before the first relay is served without a report

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The controller ended its catch-up after `catch_up_period` and answered from the backup, although relays with a newer directory existed. It takes a new disk, and relays that do not poll in that time.

**Cause.** Such a backup lists no relay to wait for.

**Fix.** A database that has been served, but not from this disk, waits for a relay, a replica that has caught up, or `skip-catch-up`.

An image of the whole disk from before the first relay, and a dump from before the controller's first start, are still served until a relay polls. They have the same files as a restart and as the first start of a network without relays. A controller that waited there could never enroll the first relay by itself.

**Failed attempts.** An earlier attempt was undone, because the restoration of a network without relays also waits. The two cases have the same key, database and silence, so that is the fix's cost.

**Test.** `recovery::backup_that_lists_no_relay_waits_for_a_report` of weir-controller, which fails without the fix. `known_issues::disk_image_that_lists_no_relay_waits_for_a_report` shows the remainder.

Three tests of `audit` and two of `recovery` restore a network without relays. They now run `skip-catch-up`, and their assertions are unchanged.

**Rerun.** On real processes, `list` showed a revoked technician as enrolled before the fix. It is now refused until the relays return.

**Cost.** A network without an enrolled relay needs `skip-catch-up` after a restoration onto a new disk. A further replica's first start has the same files, so it also waits while no other replica runs. On real processes, starting the first replica and `skip-catch-up` each end that wait.

**A second look.** `weir admin recover` ([state-69](state-69.md)) does not help, because the image has a database. Serving only the commands that enroll a relay, until one has enrolled, was examined and not built. Those commands are `apply` and `invite`, so an admin who was revoked after the image could still enroll a relay of their own, which ends the wait. It would also refuse the documented `sync` before the first relay. No evidence on that disk separates the image from a restart.

**Closed with the [log](../control-log.md).** Since no evidence separates the image from a restart, a restart without an enrolled relay now waits too, for a relay, a replica or `skip-catch-up`. Only the first start after `init` does not. An image from before that start is still served, and holds nothing but the first admin. The cost is one command after each restart during the setup. Test: `recovery::disk_image_that_lists_no_relay_waits_for_a_report`, which was the expected failure.
