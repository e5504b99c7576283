# interface-22: `invite` accepts a revoked relay after its address changes

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After `revoke` and an `apply` with another address, `invite` needed no `--re-enroll`.

**Cause.** Any edit of the node's entry counted as adding it again.

**Fix.** Its revoked rows decide, and adding a node deletes its former rows.

**Failed attempts.** None.

**Test.** `enrollment::revoked_node_needs_re_enroll_unless_it_is_added_again` of weir-controller, which fails without the fix.

**Rerun.** `revoked_relay_moved.py` holds.

**Cost.** None.
