# reports-3: a renewal removes every group

Status: fixed

Found by a model tester.

**How it showed.** As [identity-18](identity-18.md), and also with a refreshed ID token that has only the required claims.

**Cause.** Any absent claim was read as empty.

**Fix.** That of identity-18. A rule by source alone would not cover the second form, so an ID token that has lost `name_claim` too says nothing about groups.

**Test.** `login::absent_claim_removes_groups_only_in_a_source_that_had_them`, in weir-controller.
