# operator2-5: a merge keeps the access that an earlier change derived from a replaced value

Status: fixed

Found by a model tester.

**How it showed.** One relay held a first login, a membership, a renaming or a group's creation. After a restoration without it, the provider corrected the `externalId`, renamed or deleted the group, removed the member or created the group again. When the relay returned, the old access was back, no request could withdraw it, and `recover` listed nothing. A technician whom only that relay knew lost its groups to a later staff list, but kept what a policy gave it by name.

**Cause.** The merge joined accounts apart from the resources that they follow from, and corrected single pairs of commands.

**Fix.** The resources are merged first. Each account then gets the groups that its merged memberships and their names give, in place of those that a branch derived, and loses a subject that its branch had under another `externalId`. A group that the provider has created again is deleted. A later staff list revokes the names that it lacks, as it does without a fork. `recover` lists each of these.

**Wrong guess.** The first version also revoked a name that the list's branch held as revoked, and the other had reinstated. A list skips such a name whether it has it or not, so that one only loses its groups until the next `sync`.

**Corrections.** A second model tester found three faults in the first fix:

| Fault | Cause | Test |
|---|---|---|
| A technician without groups, whom only a directory had shown, was revoked although the list had it | Undoing the inference left no account, which was taken for an unknown name | `merge::merge_revokes_no_listed_technician_whom_only_a_directory_has_shown` |
| A name that the merge revoked had no groups at its reinstatement, and `recover` did not always list it | It was also joined with an empty account | The last one below |
| A member lacked a group that the other branch had added to the topology | A branch's derived groups were resolved in the merged topology | `scim::member_gets_the_group_that_another_branch_has_added_to_the_topology` |

**Tests.** `scim::merged_account_follows_the_merged_groups`, with all 32 pairs of requests, `scim::merge_keeps_no_login_of_a_corrected_subject_and_no_member_of_a_replaced_group` and `merge::later_staff_list_revokes_a_technician_whom_only_another_branch_has`.
