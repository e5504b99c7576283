# access-27: `retire-keys` before a merge stops later revocations

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After a restoration, `skip-catch-up`, `rotate-key` and `retire-keys --force`, the returning nodes refused every directory. A revoked technician kept access.

**Cause.** The controller ignored a directory that a retired key had signed, so its own lacked the nodes' revocations for good.

**Fix.** It merges such a directory from a node whose keys it lists, if that node has not renewed since the retirement, or within one `credential_lifetime` of a restoration or a `skip-catch-up`.

**Failed attempts.** None.

**Test.** `merge::retirement_before_a_merge_loses_no_revocation` of weir-controller, which fails without the fix. `retired_key_is_not_trusted_from_a_node_that_is_unlisted_or_has_renewed` guards the limits.

**Rerun.** `retirement_blocks_merge.py` holds.

**Cost.** In those two cases, whoever has both a retired `network-key` and a listed node's private keys can have a forged directory merged. docs/security.md states this, and the response.

**What remains.** That window. A directory that the key signed before its retirement cannot be told from one that a thief signed afterwards: the signer chooses the version and the time, and the database has lost its own record. Refusing both brings this bug back. Merging only revocations would let the thief revoke everyone, and would lose withdrawn groups and policies. Neither was tried. `known_issues::directory_that_a_key_signs_after_its_retirement_is_not_merged` of weir-controller is an expected failure.

**Closed by the [log](../control-log.md).** The time windows are deleted. A branch that a retired key has signed is kept aside, `status` names its holder, and `weir admin recover` shows its changes for an admin to accept. Only revocations that more than half of the relays hold are taken by themselves, so that those relays do not refuse every later directory. Tests: `merge::directory_that_a_key_signs_after_its_retirement_admits_nobody`, which was the expected failure, `merge::log_that_a_retired_key_has_signed_waits_for_an_admin` and `merge::retirement_before_a_merge_loses_no_revocation`.
