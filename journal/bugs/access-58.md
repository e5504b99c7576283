# access-58: raising `admin_credential_lifetime` still readmits some expired credentials

Status: fixed

Found by a model tester of the controller. It is the remainder of access-55.

**How it showed.** In `cases.py case=raised_lifetime`, a longer lifetime readmitted an expired admin of version 0.1.0, an expired copy of a renewed credential, and a credential that a lowered lifetime had ended.

**Cause.** A certificate has only an issue time. The database stores one expiry for each name, that of its latest renewal, and it does not count for a certificate from before a restoration.

**Fix.** The certificate has a signed expiry, and the check reads no setting and no row. A command renews a certificate whose period differs from the setting, so a higher or lower value applies from the next use.

Stored certificates have no expiry, and would otherwise lock their admins out. Migration 0012 copies each admin's stored expiry, and the first start stores the lifetime. Such a certificate ends at the earlier of the two results, for good. A database that began empty accepts no undated certificate, since it cannot know its age.

**Limits.** The lifetime is fixed again for a database that is restored from before the upgrade, or created by a recovery. If the setting was raised meanwhile, or together with the upgrade, an unrenewed file of an earlier release counts with the higher value, unless the stored expiry ends it. Such a restoration also ends a file at the backup's stored expiry, even if an earlier release renewed it afterwards; `add-admin --offline` replaces it.

**Test.** `admin::changed_lifetime_applies_from_the_next_use_and_readmits_no_copy` and `admin::expiry_of_an_earlier_release_is_fixed_at_the_upgrade` of weir-controller.

**Cost.** Lowering the setting no longer ends an idle credential. `revoke` does.

**With the [log](../control-log.md).** The first limit is closed. The log's first entry holds the lifetime and the stored expiries, so a recovery restores them, and a database that has no such entry accepts no certificate without an expiry. Tests: `upgrade::expiry_of_an_earlier_release_is_fixed_at_the_upgrade_and_outlasts_the_database` and `upgrade::network_that_began_with_the_log_accepts_no_certificate_without_an_expiry`.
