# control-3: a connector's directory corrupts accounts

Status: fixed

Found by a model tester.

**How it showed.** After `skip-catch-up` beside a connector, a grant became permanent, a technician with a new laptop was revoked, and a device lost its keys, although the relays returned their whole logs.

**Cause.** A merge took what the directory had implied for an admin's changes.

**Fix.** An entry names the directory from which it infers, in a record that version 0.3.0 skips. A merge undoes those changes field by field if the other branch has signed that directory, and undoes a guessed revocation if that branch has a device that no directory revokes. A later command stays.

**Wrong guesses.** Marking whole accounts, so that any later command makes the guess a record, keeps a grant permanent after an unrelated `invite`. The model then found four faults with a relay whose log ends before the directory: the undo removed a device that the first merge had confirmed, a device without keys replaced the real one, an earlier revocation ended a later guessed device for good, and a minimum generation was read as a revocation.

**Cost.** A replica keeps the accounts from before and after each unexplained inference in memory. Inferences that version 0.3.0 wrote count as records.

**Test.** `inference::recovery_gives_the_same_accounts_in_every_order_of_directories_and_logs`, and `command_after_an_inference_is_kept_and_the_inference_is_not`.
