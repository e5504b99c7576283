# data-26: ambiguous targets reach another host

Status: fixed

Found by a model tester of the clients and connectors.

**How it showed.** `127.000.000.010` and `127.0.8` both reached 127.0.0.8. Of the keys `PLC` and `plc`, one replaced the other.

**Cause.** The file took any digits and dots for a name, which the dialer then read by the rules of `inet_aton`. Names ignore case.

**Fix.** Both are errors that name the key.

**Failed attempts.** None.

**Test.** `config::tests::ambiguous_targets_are_refused` of weir. It fails with cdf109b.

**Rerun.** The default case of the tester's `target_misread.py` holds.

**Cost.** A file with such an entry must be corrected before the upgrade.
