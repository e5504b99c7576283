# access-23: the check for 0.1.0 nodes refuses a revocation

Status: fixed

Found by a model tester of the fixes.

**How it showed.** With one relay that had been off since 0.1.0, `revoke`, `sync` and `enroll` failed for a name with an apostrophe that cdf109b had invited.

**Cause.** The fix of [access-5](access-5.md) counted every node that had never reported.

**Fix.** For a name that already exists, only nodes that have polled in the last five minutes count. New names and `hosts` still wait for all.

**Failed attempts.** None.

**Test.** `compatibility::node_that_is_off_blocks_no_revocation_or_enrollment` of weir-controller.

**Rerun.** The three modes of the tester's `compatibility_check_blocks_writes.py` hold.

**Cost.** A 0.1.0 node that returns after such a change must be upgraded before it serves.
