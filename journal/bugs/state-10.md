# state-10: `retire-keys` cuts off a connector whose disk is full or read-only

Status: fixed

Found by a model tester of admission.

**How it showed.** `retire-keys` succeeded without `--force`, the connector's live stream was reset, and its site went offline.

**Cause.** The controller counts a credential as renewed when it issues it, and the node discarded one that it could not save.

**Fix.** The node uses the credential from memory, logs `credential_not_saved`, and repeats the write each second. It renews with the credential in memory, and never returns to the older one on disk. If it restarts first, it renews again, which a listed node may do after a retirement. The same holds for a node that loses the reply to its renewal.

**Failed attempts.** None.

**Test.** `renewal::credential_that_cannot_be_saved_is_used_and_saved_later` of weir-controller, which fails without the fix.

**Rerun.** `admission/full_disk_retirement.py` holds with both faults.

**Cost.** None expected; not measured.
