# access-22: an invitation before a merge keeps withdrawn access

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After `skip-catch-up`, a plain invitation outlived a revocation once it was used, and `--re-enroll` gave the backup's groups.

**Cause.** The merge applied a revocation only to unused tokens, and took inherited groups for an admin's.

**Fix.** A revocation that the database had not seen also revokes such a credential, and removes inherited groups from a token or credential.

**Failed attempts.** None.

**Test.** `merge::invitation_before_a_merge_undoes_no_revocation_or_group_removal` of weir-controller, which fails without the fix.

**Rerun.** `merge_restores_access.py` holds with `used_token` and `re_enroll`. The model test passed on 120 further seeds.

**Cost.** A row for each revoked name. A technician who was re-enrolled that way needs `set-groups` or `sync`.
