# access-21: a new enrollment reuses revoked private keys

Status: fixed

Found by a model tester's reading, and shown by a model tester of the operator's tools.

**How it showed.** After `revoke` and the loss of `identity`, a new token enrolled the same keys. A damaged `enrollment` file blocked even `enroll --replace`.

**Cause.** The keys of the last attempt were kept unless a readable identity showed that it had completed.

**Fix.** They are kept for a new token only if the attempt is known not to have completed. A damaged `enrollment` file is replaced.

The same leads named two more faults. A node could poll after its renewal grace period, and is now refused. A state directory with `%20` opened another SQLite file, and its name is now encoded.

**Failed attempts.** None.

**Test.** `enrollment::new_token_gets_new_keys_despite_damaged_or_lost_files`, `enrollment::node_cannot_poll_after_the_grace_period` and `database::percent_sign_in_the_state_directory_is_not_decoded` of weir-controller, which all fail without the fix.

**Rerun.** `known_leads.py case=reused_keys` holds.

**Cost.** None.
