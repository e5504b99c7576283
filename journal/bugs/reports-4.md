# reports-4: SCIM confirms a member's removal and ignores it

Status: fixed

Found by a model tester.

**How it showed.** A filter with an unquoted id, `$ref`, `type` or `display` got 204, and the member kept access.

**Cause.** A filter that could not be evaluated selected nobody.

**Fix.** `MemberFilter` evaluates `value`, `$ref` and `type`, and refuses the rest. A removal of something that is no id and a change of a user's `groups` are refused too, and attributes nested under the core schema's URN apply.

**Test.** `scim::each_accepted_form_of_a_removal_takes_effect` and `scim::invalid_request_changes_nothing`, in weir-controller.
