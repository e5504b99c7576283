# interface-51: `skip-catch-up` does not name an outdated `network-key`

Status: fixed

Found by a model, and reproduced by a model developer.

**How it showed.** A controller's read-only `network-key` lacked the rotated key. `skip-catch-up` told the admin to use the controller's configuration, which they had. An outdated copy and a damaged file gave the same advice.

**Cause.** The command ignored errors of the file and did not compare its key, and the controller has one refusal for a missing and a wrong signature.

**Fix.** The command reports the file's error, or names the file and the key that it lacks.

**Failed attempts.** None.

**Test.** `recovery::skip_catch_up_names_an_outdated_or_damaged_key_file` of weir-controller, which fails without the fix.

**Rerun.** A new script shows the wrong advice in the three cases on real processes, and the new errors with the fix.

**Cost.** None.
