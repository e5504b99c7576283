# access-13: `audit --verify` passes an edited log

Status: partly fixed

Found by a model tester of the operator's tools.

**How it showed.** An edit passed if the tags up to it were set to 0, and an inserted entry with sequence 0 was shown and never checked.

**Cause.** The database itself said which entries came from 0.1.0, and the verification selected only positive sequence numbers.

**Fix.** Every row is checked. An entry without a tag passes only with a seal: an HMAC that a replica computes once, at its first start after the upgrade. The file `audit-seals` on the replica's disk keeps it from sealing again, and a new replica of a sealed database seals nothing. A network that this release creates is marked in `network-key`, and never seals. So is a replica's own file, if the log began with a tag.

The directory has [checkpoints](access-34.md) of the seals, which bind a replica on a new disk.

Entries that have no tag at the upgrade cannot be authenticated for the time before it. 0.1.0 and cdf109b write the same `network-key`, and keep nothing about the log outside the database, so an edited log equals one that 0.1.0 wrote. Refusing both would fail every upgraded network, which was [state-17](state-17.md). cdf109b accepted such edits at any time, and did not say so. `--verify` counts these entries apart from the verified ones. `known_issues::edit_of_an_untagged_audit_log_before_its_sealing_is_detected` shows this remainder, for which no fix is possible: 0.1.0 stored no authenticator, and the directory names no actor.

A replica on a new disk also trusts what no checkpoint covers: the last entries of a log that ends between two, which are fewer than 1 in 512, and every entry if it ends its catch-up without the relays' directory. Covering each entry would add about 3 MB to every relay's directory for 100,000 entries. `known_issues::edit_of_an_old_backup_after_its_last_checkpoint_is_detected` shows it.

**Failed attempts.** None.

**Test.** `removing_tags_or_leaving_the_sequence_hides_no_edit`, `restoration_onto_a_new_disk_seals_no_entry_that_had_a_tag` and `replica_on_a_new_disk_seals_no_edit` of weir-controller's `audit`, which fail without the fix.

**Rerun.** `operator/audit_verify_misses_edits.py` holds in its three cases.

**Cost.** Migration 0008, one state file and one entry in the directory. The mark takes 64 of the 256 bits of a new network's storage key, because the file's format has no room for a field.
