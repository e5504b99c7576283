# state-50: sealing that fails at the start is never repeated

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** A replica's disk was full at its first start after the upgrade from 0.1.0. `audit --verify` reported every older entry as altered, also once the disk had room.

**Cause.** The failure was only logged.

**Fix.** A task beside the maintenance repeats the sealing each second, and its checkpoints are then published. Until then, `audit --verify` says that the log is not sealed.

**Failed attempts.** None. Repeating it in the maintenance step was rejected, because reading a long log would delay revocations.

**Test.** `audit::sealing_that_fails_at_the_start_is_repeated` of weir-controller, which fails without the fix.

**Rerun.** The finder's script is lost. A new one, with 05f4764, PostgreSQL and a full tmpfs, shows the bug before the fix and holds after it.

**Cost.** While the disk stays full, each attempt reads the entries without a tag and logs an error.
