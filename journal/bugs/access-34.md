# access-34: a restoration onto a new disk seals an edit from after the upgrade

Status: partly fixed

Found by a model tester of the controller's fixes.

**How it showed.** An entry of 0.1.0 was edited after the upgrade, and the table of seals was emptied. After a restoration onto a new disk, `audit --verify` passed.

**Cause.** The directory recorded only where the entries without a tag end, so the replica sealed them again as they were.

**Fix.** The upgrade publishes up to 1,025 checkpoints in the directory. Each is an HMAC of the seals before it, so they also authenticate a backup from before the upgrade, up to its last checkpoint. [access-13](access-13.md) has the remainder, in logs of more than 1,024 such entries.

The import into the log at first read no checkpoint, so without seals every untagged entry passed. It now verifies them, which `audit::edit_of_an_untagged_entry_is_found_by_the_checkpoints_without_any_seals` shows.

**Failed attempts.** With one fingerprint of all seals, every shorter log had to pass as an older backup. Removing the last entry then hid any edit.

**Test.** `restoration_onto_a_new_disk_seals_no_edit_from_after_the_upgrade` and `backup_that_ends_between_two_checkpoints_verifies_unless_it_is_edited` of weir-controller's `audit`, which fail without the fix.

**Rerun.** The finder's script is lost. A new one, on a network that 05f4764 created, shows the bug before the fix. It holds after it, with a backup from before and from after the upgrade.

**Cost.** Up to 30 kB of the directory. If no replica has kept its seals, the entries without a tag that follow an edited one are reported as altered too.
