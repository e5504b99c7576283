# revoked-user-name: `revoke` of a SCIM user's `userName` ends nothing

Status: fixed

Found by a model tester.

**How it showed.** After a renaming, or for a new employee with a deleted user's `userName`, the command printed "Revoked" and the person's streams stayed open.

**Cause.** The technician has another name then. `invite`, `link` and `sync` checked that, and `revoke` did not.

**Fix.** It is refused with the technician's name, unless that one is revoked or named too. Revoking that technician instead would hit the new employee when a job repeats the leaver's revocation.

A model tester found that the first fix missed a leaver whom the provider had deactivated and renamed, whose account SCIM still manages.

**Queries.** `access --user`, `show`, `sessions` and `devices` answered for the leaver, which read as "nothing" for the new employee. They now refuse a revoked technician's name that is another's `userName`. The leaver's record must stay readable, so `access` accepts it with an `--until` up to the leaver's revocation or last stream, which the refusal gives. Listing both people's rows would have put the new employee into a leaver's export.

A name whose technician still has access means that technician in every command, whoever has it as a `userName`.

**Tests.** `scim::revocation_of_a_user_name_is_refused_unless_it_ends_the_users_access` and `scim::query_by_a_reused_user_name_answers_for_no_other_person`.
