# interface-25: a relay that an earlier release removed and added again cannot be invited

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After the upgrade, `invite` asked for `--re-enroll`.

**Cause.** The fix of interface-22 relies on `apply` to delete an added node's former rows, which earlier releases kept.

**Fix.** An invitation ignores a node's revoked rows if the audit log shows that it was added after them.

**Failed attempts.** None.

**Test.** `upgrade::rows_from_before_the_addition_of_a_node_do_not_block_its_invitation` of weir-controller, which fails without the fix.

**Rerun.** `upgrade_misreads_invitation.py case=relay` holds from both releases.

**Cost.** Inviting a revoked node scans the audit log; not measured.
