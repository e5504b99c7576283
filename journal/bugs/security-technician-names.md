# security-technician-names: relays learn every technician's name and groups

Status: fixed

Found by a model's comparison of docs/security.md with that of cdf109b.

**How it showed.** docs/security.md had changed from "the names that were revoked, re-enrolled or regrouped" to all names and groups. Any relay's `directory` file listed the staff.

**Cause.** The fix of [access-7](access-7.md) published each enrollment in clear text.

**Fix.** A first enrollment is a record that is encrypted under a key derived from `network-key`. Controllers decrypt the records into their own view of the directory, so listing and merging work as before. An entry is published once nodes must enforce it. The former sentence is back. Names that were already published in clear text stay so, because nodes refuse a directory that drops a generation.

**Failed attempts.** None. Ciphertext in the field `groups` would be smaller, but a replica of an earlier release would list such an entry as a technician and revoke it.

**Test.** `confidentiality::relays_restore_enrollments_whose_names_they_cannot_read` of weir-controller, which fails without the fix. `merge_revokes_the_earlier_of_two_first_enrollments` guards the merge.

**Rerun.** The scripts of access-7 and access-11, `rolling_upgrade_under_load.py` and `stored_state_differences.py restore=1` hold.

**Cost.** By the format, a record takes 79 bytes for a name of 20 characters in one group, and 126 for 30 characters, against about 43 and 53. Its size shows the plaintext's to within 10 bytes. Names that start with `0+@` are reserved. If an old disk loses an enrollment that no relay has, and nothing reveals the loss, a second enrollment of the name leaves the first credential valid until it expires, as with cdf109b.
