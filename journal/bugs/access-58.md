# access-58: raising `admin_credential_lifetime` still readmits some expired credentials

Status: open

Found by a model tester of the controller. It is the remainder of access-55.

**How it showed.** In `cases.py case=raised_lifetime`, a longer lifetime readmitted an expired admin of version 0.1.0, an expired copy of a renewed credential, and a credential that a lowered lifetime had ended.

**Cause.** A certificate has only an issue time. The database stores one expiry for each name, that of its latest renewal, and it does not count for a certificate from before a restoration.

**No fix was tried.** The controller would have to store, and recover, the latest issue time that has ever expired. `revoke NAME` ends such a credential for good.

**Test.** `known_issues::admin_that_expired_under_a_lowered_lifetime_stays_expired` of weir-controller is an expected failure.
