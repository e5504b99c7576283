# identity-19: SCIM filters answer wrongly

Status: fixed

Found by a model tester.

**How it showed.** `meta.lastModified gt` with an offset missed users, a change of members left a group's `lastModified`, and `active eq false` missed a user after a `PUT` without `active`.

**Cause.** Times were compared as text, members are stored in the accounts, and the kept state was not an attribute.

**Fix.** Times are parsed, a change of members raises the group's write version, and filters see the kept state. Declaring `active` required was tried first, and failed the compliance client, since Weir accepts a user without it.

**Test.** `scim::each_accepted_form_of_a_removal_takes_effect` and `scim::filter::tests::filters_select_as_the_rfc_specifies`, in weir-controller.

**Cost.** An entry that changes members also repeats the group's attributes.
