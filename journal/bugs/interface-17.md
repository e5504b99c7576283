# interface-17: `invite` issues a token for a revoked relay

Status: fixed

Found by a model tester's reading, and shown by a model tester of the operator's tools.

**How it showed.** `invite` needed no `--re-enroll` for a revoked relay or connector.

**Cause.** Only a node's keys were checked, which its revocation removes.

**Fix.** A node also needs `--re-enroll` if it was revoked since the topology last changed it. One that was removed and added again does not.

**Failed attempts.** None.

**Test.** `enrollment::revoked_node_needs_re_enroll_unless_it_is_added_again` of weir-controller, which fails without the fix.

**Rerun.** `known_leads.py case=revoked_relay` holds.

**Cost.** None.

**Review.** interface-22 is a case that this fix missed.
