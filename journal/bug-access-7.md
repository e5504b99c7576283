# access-7: `sync` after a restoration leaves access or issues no token

Status: partly fixed

Found by a model tester of the operator's tools.

**How it showed.** `sync` succeeded, while a leaver kept access, a removed group kept working, or a joiner kept a void token.

**Cause.** A technician's first enrollment was recorded only in the database, so a restored one knew neither the name nor the groups. `sync` also took a name with a void token for enrolled.

**Fix.** Each enrollment with a token now publishes its generation and groups, so the directory is the one source of who has a credential. `sync` invites a name whose token is void and that has no credential.

Enrollments of earlier releases stay unpublished. For one credential lifetime after a restoration, an invitation therefore publishes its groups, and `sync` warns that it cannot list such a leaver: nothing holds that name. `known_issues::sync_after_a_restoration_revokes_a_leaver_whose_enrollment_is_unpublished` shows this remainder.

**Failed attempts.** None. journal/controller.md had rejected publishing for its cost.

**Test.** `merge::sync_after_a_restoration_regroups_revokes_and_invites` and `merge::unpublished_enrollment_gets_the_groups_of_the_staff_list_and_prevents_a_retirement` of weir-controller, which both fail with cdf109b.

Two existing tests asserted the cause. `enrolls_every_role_and_applies_policy` required an unchanged directory version after an enrollment, and now requires that a relay with the earlier directory admits the technician. `revocation_and_regrouping_answer_a_waiting_poll` now fetches the enrollment before it expects an unchanged directory.

**Rerun.** `operator/sync_after_restore_keeps_groups.py` and both cases of `operator/sync_after_restore_no_changes.py` hold, twice. The leaver has no access.

**Cost.** Each enrollment signs and distributes a directory. Relays and connectors hold about 43 bytes for each technician, 1.7 MB for 40,000, and so learn all names and groups. Sequential `weir enroll` commands, with SQLite and four nodes on three shared cores, took 44 ms with 40 published names and 137 ms with 40,000, against about 50 ms before (means of 40, one run, the new figures from a build without LTO).

**Review.** The cost above caused state-29, whose fix batches the enrollments.
