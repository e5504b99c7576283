# lost-device-groups: a device whose enrollment is lost keeps withdrawn groups

Status: fixed, unless the restoration looks like a restart

Found by a model tester.

**How it showed.** A restoration lacked an enrollment, because the relays that had saved it were down. `set-groups`, `sync`, `grant --end` and SCIM's removal then succeeded, and the device kept its access until its credential expired.

**Cause.** The directory replaces the groups only of a name with a recorded device.

**Fix.** For one credential lifetime after a restoration, a name without a device that loses a group gets an entry with no groups, until its next enrollment. The lost device could not renew anyway.

**Failed attempt.** An entry with the name's new groups gave a lost laptop the groups of its replacement's unused token, as `unused_token_gives_no_group_to_an_enrollment_that_left_no_trace` showed. The directory cannot express an intersection with a credential's groups.

**Cost.** That name's first enrollment changes the directory. Applying the rule without a restoration would delay all such enrollments, so it misses a backup that has every entry except the lost enrollment, which no controller can tell from a restart.

**Test.** `merge::withdrawn_group_ends_for_a_device_whose_enrollment_is_lost`. `known_issues::withdrawn_group_ends_for_a_lost_device_after_a_restoration_that_looks_like_a_restart` is expected to fail.
