# access-2: a minority of old disks admits a revoked technician

Status: fixed

Found by a model tester of admission.

**How it showed.** Three of eight relays returned with disks that listed only those three, and opened as a majority.

**Cause.** They refused the five newer relays as unlisted, and so never got their directory. The newer ones also dialed only every 5 s, while a majority waited 3 s.

**Fix.** A relay or connector appends the signed head of its directory to its `Hello`. A listener that verifies a newer head does not open before it holds that version. It checks the credential under that head's key chain, and opens the link so that the update can arrive. A connector now sends updates too. Relays dial a lost neighbor at least every second, a majority waits 4 s, and a directory with fewer than three relays has no majority.

A head is left out if it does not fit in one record, which takes about 160 key rotations. Exception X22 remains where no newer node can be heard: the old disks then see exactly what they would see after a full restart, which must work.

**Failed attempts.** Admitting every validly signed, unlisted relay was considered. It fails after a key rotation, because the old disk cannot verify the credential.

**Test.** `recovery::old_disks_take_the_directory_of_relays_and_a_signing_key_that_they_do_not_list` of the control-plane tests. It fails with cdf109b. `recovery::old_disks_take_the_directory_of_a_connector` covers the connector.

**Rerun.** `admission/old_minority.py` and `admission/old_single_relay.py` hold.

**Cost.** A restart without a controller takes 1 s longer. A relay that is down is dialed more often. `Hello` has a trailing field, which cdf109b skips.
