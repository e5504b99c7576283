# state-22: `status` during a catch-up saves the backup's controller addresses

Status: fixed

Found by a model tester of the operator's tools.

**How it showed.** After one `status` on a restored controller, the admin dialed only the former address.

**Cause.** Every reply replaced the addresses in the credential file, even from a database that had not caught up.

**Fix.** A reply during the catch-up changes no address. The address that answered also stays in the file until another has, which covers the time between `skip-catch-up` and the merge.

**Failed attempts.** None.

**Test.** `admin_files::restored_controller_does_not_replace_the_working_address` of weir-controller, which fails without the fix.

**Rerun.** `restore_reverts_admin_addresses.py` holds.

**Cost.** None expected; not measured.
