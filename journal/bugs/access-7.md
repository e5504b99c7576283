# access-7: `sync` after a restoration leaves access or issues no token

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `sync` succeeded, while a leaver kept access, a removed group kept working, or a joiner kept a void token.

**Cause.** A technician's first enrollment was recorded only in the database, so a restored one knew neither the name nor the groups. `sync` also took a name with a void token for enrolled.

**Fix.** Each enrollment with a token adds an [encrypted record](security-technician-names.md) to the directory, which is thus the one source of who has a credential. `sync` invites a name whose token is void and that has no credential.

Nothing names a leaver whom an earlier release enrolled after the backup, or whose record no relay saved. So the first `sync` after a restoration gives every listed or known technician an entry or a record, and publishes a cutoff generation. Nodes and controllers refuse an older client credential that has neither. That cutoff at first caused [access-30](access-30.md), which readmitted such a leaver, [state-43](state-43.md) and [state-44](state-44.md).

**Failed attempts.** Publishing enrollments alone left those of earlier releases out, and in clear text it showed relays every name.

**Test.** Of weir-controller: `merge::sync_after_a_restoration_regroups_revokes_and_invites` and `merge::unpublished_enrollment_gets_the_groups_of_the_staff_list_and_prevents_a_retirement` fail with cdf109b. `upgrade::sync_after_a_restoration_revokes_a_leaver_whose_enrollment_is_unpublished` fails without the cutoff. The former expected failure is `merge::sync_after_a_restoration_revokes_a_leaver_whose_enrollment_no_relay_has`.

Two existing tests asserted the cause. `enrolls_every_role_and_applies_policy` required an unchanged directory version after an enrollment, and now requires that a relay with the earlier directory admits the technician. `revocation_and_regrouping_answer_a_waiting_poll` now fetches the enrollment before it expects an unchanged directory.

**Rerun.** `operator/sync_after_restore_keeps_groups.py` and both cases of `operator/sync_after_restore_no_changes.py` hold. `controller/sync_after_old_enrollments.py` fails without the cutoff, and holds with enrollments by 05f4764 and by cdf109b, restored before or after the upgrade.

**Cost.** Each enrollment signs and distributes a directory, which caused [state-29](state-29.md) and [state-42](state-42.md). The first `sync` after a restoration adds a record for each enrollment of an earlier release. Only upgraded nodes enforce the cutoff: the entry relay or the connector is enough.
