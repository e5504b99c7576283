# access-32: `retire-keys --force` after a start from `network-key` alone blocks the merge

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The nodes were down during `skip-catch-up`, `rotate-key` and `retire-keys --force`. They returned as unlisted, kept their old directory, and missed every later revocation.

**Cause.** The fix of [access-27](access-27.md) merges a retired key's directory only from a listed node, and an empty database lists none.

**Fix.** For one `credential_lifetime` after such a start, `retire-keys` refuses until a directory has been merged or every relay of the topology has enrolled again.

**Failed attempts.** None. Trusting an unlisted node was rejected: the retired key alone could then forge a directory.

**Test.** `merge::retirement_waits_for_a_merge_if_no_listed_node_could_bring_it` of weir-controller, which fails without the fix.

**Rerun.** `retirement_blocks_merge_from_key.py` required that `retire-keys --force` succeeds. With its refusal allowed, and nothing else changed, the script holds.

**Cost.** The retirement waits for a former relay, or for new ones.
