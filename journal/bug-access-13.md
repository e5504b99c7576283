# access-13: `audit --verify` passes an edited log

Status: partly fixed

Found by a model tester of the operator's tools.

**How it showed.** An edit passed if the tags up to it were set to 0, and an inserted entry with sequence 0 was shown and never checked.

**Cause.** The database itself said which entries came from 0.1.0, and the verification selected only positive sequence numbers.

**Fix.** Every row is checked. An entry without a tag passes only with a seal: an HMAC that a replica computes once, at its first start after the upgrade. The file `audit-seals` on the replica's disk keeps it from sealing again, and a new replica of a sealed database seals nothing. A network that this release creates is marked in `network-key`, and never seals. So is a replica's own file, if the log began with a tag.

A log without tags cannot be authenticated for the time before its seal. On a network of an earlier release, an edit therefore passes if it makes the log look like one of 0.1.0, and precedes the upgrade or a restoration onto a new disk. On one that ran 0.1.0, it may also precede only the last replica's upgrade, or the first start of a new replica if the stored seals are deleted too. `--verify` counts such entries apart from the verified ones. `known_issues::edit_of_an_untagged_audit_log_before_its_sealing_is_detected` shows this remainder.

**Failed attempts.** None.

**Test.** `removing_tags_or_leaving_the_sequence_hides_no_edit` and `replica_on_a_new_disk_seals_no_edit` of weir-controller's `audit`, which fail without the fix.

**Rerun.** `operator/audit_verify_misses_edits.py` holds in its three cases.

**Cost.** Migration 0008 and one state file. The mark takes 64 of the 256 bits of a new network's storage key, because the file's format has no room for a field.
