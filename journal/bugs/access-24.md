# access-24: the upgrade takes a reinstated name's invitation for a credential

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** A withdrawn group returned in `list` and in the next token, or `sync` never replaced an expired token.

**Cause.** The fix of access-7 read an entry with a generation and groups as an enrollment. The `set-groups` of earlier releases published the same for a revoked name that was only invited again.

**Fix.** Such an entry is no credential if the name has a newer token, unless the table `lost_enrollments` lists its generation. A merge or an invitation adds that row when a token meets an enrollment that only the directory shows.

A backup from before the earlier release's `revoke` holds no such token, and the entry alone equals that of a lost re-enrollment. In a network that an earlier release created, `sync` therefore serves both cases if no row or [record](security-technician-names.md) shows an enrollment: it sets the groups, and issues a token.

**Failed attempts.** None.

**Test.** `upgrade::groups_beside_a_revocation_are_no_credential` and `upgrade::sync_invites_a_name_that_an_earlier_release_reinstated_and_regrouped_after_the_backup` of weir-controller, which fail without the fix. As an expected failure, the second made its entry by enrolling. An enrollment now has a record, so the test signs the earlier release's entry itself. `upgrade::lost_enrollment_with_a_newer_token_stays_a_credential` guards the fix of access-7.

A second model, which did not write that change, compared the two versions and found the new one as strict. The old one required a token for the name. The new one requires that too, for equal and for different groups, and also that an enrolled name gets none, that a second `sync` changes nothing, and that the token works. It needs the key file of an earlier release, which narrows nothing: no such release can open a database that this one created. It fails if `sync` ignores the ambiguous entry.

**Rerun.** `upgrade_misreads_invitation.py` holds with `case=groups` and `case=expired`, from both releases. `stored_state_differences.py` finds no difference from cdf109b, with and without `restore=1`. `controller/sync_after_old_enrollments.py` holds with both releases.

**Cost.** Migration 0009, and one more query for names with an unused token; not measured. A technician whom an earlier release re-enrolled after the backup gets a token that is not needed.
