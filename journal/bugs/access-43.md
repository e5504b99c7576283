# access-43: a node's renewal prevents the merge of a lost revocation

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The nodes returned more than one `credential_lifetime` after a restoration, `skip-catch-up` and `retire-keys --force`. Their revocation was never merged, and they refused every later directory.

**Cause.** They renewed before they polled, which ended the trust that [access-27](access-27.md) gives their directory.

**Fix.** A node's first renewal after a retirement is recorded as `renew-retired` if its credential precedes a restoration. Its directory is merged for one `credential_lifetime` from then.

**Failed attempts.** None.

**Test.** `merge::node_that_renews_before_its_first_poll_brings_a_lost_revocation` of weir-controller, which fails without the fix.

**Rerun.** `renewal_precedes_merge.py` holds.

**Cost.** Whoever has a retired `network-key` and such a node's private keys can have a forged directory merged for that much longer.

**What remains.** That window. [access-27](access-27.md) has the reason and the expected failure.

**Closed by the [log](../control-log.md).** A renewal no longer affects whose directory is trusted, and `renew-retired` is deleted. [access-27](access-27.md) has the rule and the tests.
