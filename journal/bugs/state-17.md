# state-17: `audit --verify` reports tampering after the rolling upgrade

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** The 0.1.0 replica recorded an enrollment after the upgraded one had written, and the log counted as edited from then on.

**Cause.** Only the oldest entries could lack a tag.

**Fix.** Each replica seals the entries without a tag at its own upgrade, as access-13.md describes, and shares the seals through the database. The last one thus covers everything that 0.1.0 wrote. Until then such an entry cannot be told from a forged one, and `--verify` reports it.

**Failed attempts.** None.

**Test.** `audit::entries_of_a_rolling_upgrade_and_of_an_old_backup_verify` of weir-controller, which fails without the fix.

**Rerun.** `operator/rolling_controller_upgrade.py` holds from 05f4764 and from cdf109b.

**Cost.** That of access-13.
