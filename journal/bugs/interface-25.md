# interface-25: a relay that an earlier release removed and added again cannot be invited

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After the upgrade, `invite` asked for `--re-enroll`.

**Cause.** The fix of interface-22 relies on `apply` to delete an added node's former rows, which earlier releases kept.

**Fix.** The import into the controllers' log drops a node's revoked rows if the audit log shows that it was added after them. The log's first version lost this fix together with its test.

**Failed attempts.** None.

**Test.** `upgrade::node_that_version_0_1_0_removed_and_added_again_is_invited_like_a_new_one` of weir-controller, which fails without the fix.

**Rerun.** `upgrade_misreads_invitation.py case=relay` holds from both releases.

**Cost.** The import scans the audit log once; not measured.
