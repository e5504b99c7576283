# late-directory-leaver: a merge keeps a name that a later staff list lacks

Status: open

**Found by** a model tester, in 2 of 2 runs. The lost branch enrolls a technician and changes their groups. After the restoration and one further command, a connector's directory returns, which gives only that name's minimum generation.
A `sync` without the name is confirmed, and then the relay with the enrollment returns. The technician is enrolled without groups, and reaches a service whose policy names them. `recover` lists the change, and `revoke` ends it.

**Cause.** `is_unknown` in `merge.rs` requires a minimum generation of 0.

**Failed.** Without that condition, as in ebb5fb78, the merge also revoked a technician without groups whom the later list did have.

**Test.** None.
