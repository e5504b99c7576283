# identity-13: `invite` leaves a token for another `--device` valid

Status: fixed

Found by a model tester.

**How it showed.** A misdirected tablet token enrolled after `invite --re-enroll`, which replaces all devices.

**Cause.** A token voided only those with an equal `--device`.

**Fix.** That of [control-5](control-5.md). With `--re-enroll`, a token for one device also voids an earlier one for all. Without it, it does not, so that a joiner can get both.

**Test.** `devices::token_voids_the_earlier_ones_for_the_devices_that_it_replaces`, in weir-controller.
