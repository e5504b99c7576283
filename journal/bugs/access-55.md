# access-55: raising `admin_credential_lifetime` readmits an expired admin

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** An admin's credential expired and was refused. After a restart with a longer lifetime, `list` still showed `expired`, but that admin's `invite` succeeded.

**Cause.** The check added the current lifetime to the certificate's issue time, and ignored the stored expiry.

**Fix.** The stored expiry counts too. It does not during a catch-up, or for one `credential_lifetime` after a restoration, which may have lost a renewal; `list` then shows `unknown`. A command renews a certificate whose row would expire before it.

**Failed attempts.** None.

**Test.** `raised_lifetime_extends_only_the_admin_credentials_that_have_not_expired` and `admin_whose_renewal_a_restoration_lost_has_not_expired` of weir-controller's `admin`, which fail without the fix.

**Rerun.** `expired_admin.py` holds.

**Cost.** Each command reads its admin's rows once more. It caused [state-71](state-71.md).

**Superseded.** The fix of [access-58](access-58.md) signs the expiry, and removes this comparison.
