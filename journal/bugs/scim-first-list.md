# scim-first-list: the member list of a new or renamed group removes nobody

Status: fixed

Found by a model tester.

**How it showed.** A technician had a group from an invitation. SCIM created that group with other members, and the technician kept it. The provider never sends a removal for a user who was never a member.

**Cause.** A whole list applied only to the group that the resource had stood for before the request.

**Fix.** It also applies to the new one, unless it is empty, as Entra ID's and Okta's first is. The limit on removals counts them.

**Test.** `scim::whole_list_of_a_new_or_renamed_group_removes_an_earlier_membership`.
