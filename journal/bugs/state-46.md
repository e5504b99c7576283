# state-46: `retire-keys --force` locks out a technician who enrolled after the backup

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** `list` showed the technician, and the refusal of `retire-keys` promised a renewal. After `--force`, every renewal was refused.

**Cause.** Only a row or a node's entry could confirm a credential that a retired key had signed.

**Fix.** The name's newest encrypted record confirms it too. The record's fingerprint and its encrypted padding hold at least 140 bits of the credential's hash. After a restoration, the refusal of `retire-keys` always says that unlisted credentials are locked out.

**Failed attempts.** The fingerprint alone has 60 bits, so the thief of a retired key could have searched for matching keys.

**Test.** `merge::record_lets_a_lost_enrollment_renew_after_a_retirement` of weir-controller, which fails without the fix. It also requires that other keys are refused. `admission::record_confirms_no_other_keys_with_its_fingerprint` of weir-directory uses two keys with the same fingerprint, and fails with the fingerprint alone.

`recovery::old_database_does_not_undo_a_key_retirement` required the refusal of an unrecorded enrollment, which had come to have a record. It now enrolls that name without one, and its assertions are unchanged.

**Rerun.** `retirement_locks_out_listed_technician.py` holds. So does a second script on real processes, written from this description: the laptop renews after `--force` and reaches its service. With cdf109b it stays locked out.

**Cost.** A record's plaintext has 10 more bytes, which adds 16 bytes to the directory, or about 50 if it needs another entry.
