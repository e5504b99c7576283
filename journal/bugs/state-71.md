# state-71: after a restoration, an idle admin expires at the backup's date

Status: fixed

Found by a model tester of the controller. It was a regression of the fix of access-55.

**How it showed.** An admin who had renewed after the backup was refused as expired within `admin_credential_lifetime` of its last command.

**Cause.** The restored row's expiry counted again one `credential_lifetime` after the restoration, and an admin's credential lasts longer.

**Fix.** The row's expiry does not apply to a certificate that was issued before the latest restoration or `skip-catch-up`.

**Test.** `admin::admin_whose_renewal_was_lost_is_accepted_a_credential_lifetime_after_the_restoration` of weir-controller, which was not itself run without the fix.

**Rerun.** `cases.py case=restored_admin_expiry` holds.

**Cost.** A raised lifetime readmits such a certificate after its expiry ([access-58](access-58.md)). `list` can show the admin as `expired` until its next command.
