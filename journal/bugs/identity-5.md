# identity-5: SCIM revokes the wrong technician after `externalId` is corrected

Status: fixed

Found by a model tester.

**How it showed.** A login had created a second technician with that subject. The correction and the later deactivation succeeded, and the stream stayed open.

**Cause.** Only a new user was checked against the subjects.

**Fix.** An `externalId` or `userName` that belongs to another technician gets 409, with the command that frees it. If a merge or an earlier release has left such a subject, a deactivation revokes its technician too. See [One owner for each field](../account-ownership.md).

**Test.** `ownership::user_gets_neither_the_subject_nor_the_name_of_another_technician`, `ownership::deactivation_revokes_a_technician_whom_a_merge_has_left_with_the_subject` and `writers_model::access_follows_the_owner_of_each_field`, in weir-controller.

**Cost.** The provider shows an error until an admin acts. In that inherited state, a removal from a group still reaches only SCIM's technician.
