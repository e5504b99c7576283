# lost-device-groups: a device whose enrollment is lost keeps withdrawn groups

Status: fixed for groups, and open for two ways to end the device

Found by a model tester.

**How it showed.** A restoration lacked an enrollment, because the relays that had saved it were down. `set-groups`, `sync`, `grant --end` and SCIM's removal then succeeded, and the device kept its access until its credential expired.

**Cause.** The directory replaces the groups only of a name with a recorded device.

**Fix.** A name without a device that loses a group gets an entry with no groups, until its next enrollment. The lost device could not renew anyway. So does one whose token is revoked with `revoke --device`, or whom SCIM removes from a group that it is not in, since the membership may be lost too. The entry's groups are a value that no account has, so a recovered directory is not taken to show an enrollment or an account without groups. A merge keeps the entry.

**Wrong guess.** The first fix applied only for a credential lifetime after a known restoration. If the database has all that the answering relays have, no controller can tell a restoration from a restart, so the rule no longer asks.

**Failed attempt.** An entry with the name's new groups gave a lost laptop the groups of its replacement's unused token, as `unused_token_gives_no_group_to_an_enrollment_that_left_no_trace` showed. The directory cannot express an intersection with a credential's groups.

**Cost.** One entry in the directory for each such name, whose first enrollment then changes the directory, as a re-enrollment does.

**Left.** A SCIM deletion of a user whose creation is lost carries only an id, and `revoke --device` beside another device would need the lost generation, since nodes of 0.3.0 can revoke only one generation or all below it. Both take effect in the merge. Confirming each enrollment by half of the relays would close that, at 30 polls for each batch instead of 3.

**Tests.** In `merge`: `withdrawn_group_ends_for_a_device_whose_enrollment_is_lost`, `withdrawn_group_ends_for_a_lost_device_after_a_restoration_that_looks_like_a_restart` and `suspension_in_a_recovered_directory_changes_no_account`. `known_issues::revocation_ends_a_lost_device_beside_a_recorded_one` is expected to fail.
