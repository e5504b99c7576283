# access-47: an unwritable `network-key` lets a restoration undo a revocation

Status: fixed

A model tester of the controller's fixes gave the lead, and a model developer reproduced it.

**How it showed.** `rotate-key` failed to save a `network-key` on a read-only volume. A technician was then revoked while the relays were down. After the restoration of a backup onto the same disk, `list` showed that technician as enrolled.

**Cause.** The maintenance saved `published-directory` only after it had saved `network-key`.

**Fix.** It tries both files.

**Failed attempts.** None.

**Test.** `storage_faults::directory_copy_is_saved_while_the_key_file_is_unwritable` of weir-controller, which fails without the fix.

**Rerun.** On real processes, the technician stays revoked.

**Cost.** None.
