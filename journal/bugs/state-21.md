# state-21: a slow command writes an old admin certificate over the renewed one

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `rotate-key` and `retire-keys --force` ran during the same admin's `sync`. Every later command got "signed by a retired key".

**Cause.** A command saved the credential that it had loaded before its request.

**Fix.** It locks the directory, reads the file again, and keeps the later certificate. It changes the pinned key and the addresses only if no other command has, and leaves a replaced credential alone.

**Failed attempts.** None.

**Test.** `admin_files::slow_command_does_not_revert_the_credential` of weir-controller, which fails without the fix.

**Rerun.** `slow_command_reverts_credential.py` holds.

**Cost.** None expected; not measured.
