# review3-6: a merge undoes `revoke --device` of a device whose replacement was lost

Status: fixed

Found by a model tester.

**How it showed.** One relay held a device's new token and enrollment. After a restoration without it, `revoke --device` was confirmed. When the relay returned, the replacement had access, and `recover` listed nothing.

**Cause.** The revocation named only the generation that its branch knew.

**Fix.** The log records it as a [withdrawal](merged-withdrawal.md) of the device's name, which ends the other branch's earlier devices and tokens of that name.

**Test.** `merge::revocation_of_a_device_ends_its_earlier_replacement_in_another_branch`.
