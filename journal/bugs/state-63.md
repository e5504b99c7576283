# state-63: `sync` revokes a lost enrollment whose row quotes hide

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration, only `sessions` showed a technician. Two stray quotes hid that name's row, and `sync` revoked it.

**Cause.** The check of [state-60](state-60.md) compared the quoted words with `list`, which lacks such names.

**Fix.** It compares them with the revocations of a dry run.

The controller knows no name for a lost enrollment without a session ([state-44](state-44.md)), so `lost-enrollments` still ends one whose row is hidden. The same text is also a well-formed list with a note, and the database and the directory are the same in both cases. Refusing every quoted word would stop the first `sync` of any list with addresses, and leave the leavers their access ([access-7](access-7.md)), so it was not tried.

**Failed attempts.** None.

**Test.** `cutoff::lost_enrollment_between_quotes_is_not_revoked` of weir-controller, which fails without the fix. `known_issues::lost_enrollment_without_a_session_between_quotes_is_not_revoked` shows the remainder.

**Rerun.** `cases.py case=hidden_lost_enrollment` holds.

**Cost.** A list with such words is sent twice.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). A record is refused if a line inside a quoted field also reads as a row, whoever is enrolled. The test is `admin::staff_list::tests::quotes_hide_no_row` of weir-controller.
