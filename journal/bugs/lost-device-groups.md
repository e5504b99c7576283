# lost-device-groups: a device whose enrollment is lost keeps withdrawn groups

Status: fixed

Found by a model tester.

**How it showed.** A restoration lacked an enrollment, because the relays that had saved it were down. `set-groups`, `sync`, `grant --end` and SCIM's removal then succeeded, and the device kept its access until its credential expired.

**Cause.** The directory replaces the groups only of a name with a recorded device.

**Fix.** It also does so for any name that loses a group. Doing it only after a restoration would miss one whose backup has everything but that enrollment.

**Cost.** Such a name takes about 200 bytes on each node before its enrollment. An import, which only adds groups, publishes none.

**Test.** `merge::withdrawn_group_ends_for_a_device_whose_enrollment_is_lost`.
