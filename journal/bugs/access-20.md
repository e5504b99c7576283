# access-20: a confirmed `apply` makes changes that its preview did not show

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** While one `apply` waited at its prompt, another withdrew a grant, and `yes` restored it.

**Cause.** The confirmation covered only the losses.

**Fix.** It carries a digest of all previewed changes, and the command asks again if they differ. A cdf109b replica ignores the digest.

**Failed attempts.** None.

**Test.** `control_plane::administration::confirmation_covers_only_the_changes_of_its_preview`, which fails without the fix.

**Rerun.** `stale_apply_confirmation.py` holds.

**Cost.** None.
