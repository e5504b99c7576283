# access-24: the upgrade takes a reinstated name's invitation for a credential

Status: partly fixed

Found by a model tester of the controller's fixes.

**How it showed.** A withdrawn group returned in `list` and in the next token, or `sync` never replaced an expired token.

**Cause.** The fix of access-7 read an entry with a generation and groups as an enrollment. The `set-groups` of earlier releases published the same for a revoked name that was only invited again.

**Fix.** Such an entry is no credential if the name has a newer token, unless the table `lost_enrollments` lists its generation. A merge or an invitation adds that row when a token meets an enrollment that only the directory shows.

**Remainder.** A backup from before the earlier release's `revoke` holds no such token, and the entry alone equals that of a lost enrollment. The name is then listed as `unknown` with the entry's groups, and needs `invite --re-enroll --group`. `known_issues::sync_invites_a_name_that_an_earlier_release_reinstated_and_regrouped_after_the_backup` shows it.

**Failed attempts.** None.

**Test.** `upgrade::groups_beside_a_revocation_are_no_credential` of weir-controller, which fails without the fix. `upgrade::lost_enrollment_with_a_newer_token_stays_a_credential` guards the fix of access-7.

**Rerun.** `upgrade_misreads_invitation.py` holds with `case=groups` and `case=expired`, from both releases. `stored_state_differences.py` finds no difference from cdf109b, with and without `restore=1`.

**Cost.** Migration 0009, and one more query for names with an unused token; not measured.
