# access-33: a merge confuses the groups of a re-enrollment token and of the previous credential

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** After a restoration and `skip-catch-up`, `invite --re-enroll --group` with the backup's groups gave the previous credential those groups, although a command after the backup had replaced them. With other groups, the merge gave the token the groups of that earlier command.

**Cause.** One edit version stood for the groups of both, and a merge set both.

**Fix.** Groups that an admin gives with such a token have their own version. A merge keeps them if they are later, and they count for the name once the token is used.

**Failed attempts.** None.

**Test.** `merge::groups_of_a_re_enrollment_token_and_of_the_previous_credential_merge_separately` of weir-controller, which fails without the fix.

**Rerun.** It was a lead without a script; the test reproduces it on a real controller.

**Cost.** One more row of `edit_versions` for each such name.
