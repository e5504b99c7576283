# offline-replacement: `add-admin --offline` leaves the earlier credential valid

Status: fixed

Found by a model tester.

**How it showed.** A stolen admin credential and its tokens kept working after its replacement, and after `status` with the new one.

**Cause.** Only a command other than `status` recorded the new credential.

**Fix.** The command uses the new credential at once. It first did so only for a name in use, which a model tester showed to miss an earlier offline credential that was never used. If no controller accepts it within 5 s, it says what is pending, and `status` completes that too.

**Test.** `admin::offline_admin_revokes_the_earlier_credential_at_once_or_with_its_first_status`.
