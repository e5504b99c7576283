# merged-staff-list: a merge takes the groups of a deactivated SCIM user

Status: fixed

Found by the model test `access_outlasts_renewals_expiries_freezes_and_restorations`, when a model developer added restorations to it.

**How it showed.** One branch had a deactivation and a later `sync`, and the other any change of that account. The reactivated user had no group.

**Cause.** The merge took a staff list to set every technician, although it sets no SCIM user.

**Fix.** That rule skips them.

**Test.** `scim::merged_staff_list_takes_no_group_from_a_deactivated_user`.
