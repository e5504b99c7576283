# state-9: `retire-keys` after a restoration locks out forgotten technicians

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** A laptop that had enrolled after the backup was refused its renewal after `retire-keys` without `--force`.

**Cause.** The command counted only the credentials that the database listed.

**Fix.** Published enrollments are counted (journal/bugs/access-7.md). Offline admins and the enrollments of earlier releases are not published, so the command also refuses for one credential lifetime after a restoration.

**Failed attempts.** None.

**Test.** `merge::unpublished_enrollment_gets_the_groups_of_the_staff_list_and_prevents_a_retirement` of weir-controller. It fails with cdf109b, but at an earlier assertion.

**Rerun.** `operator/retire_keys_after_restore.py` holds, twice.

**Cost.** A retirement within that time needs `--force`, even if all have renewed.
