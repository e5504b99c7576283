# state-31: `add-admin` takes a technician's name after a restoration

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** `add-admin ada` succeeded, and the laptop that ada had enrolled after the backup lost access.

**Cause.** Only the database's rows were checked.

**Fix.** The directory's entries are checked too, for technicians and admins.

**Failed attempts.** None.

**Test.** `recovery::add_admin_takes_no_name_that_only_the_directory_knows` of weir-controller, which fails without the fix.

**Rerun.** `add_admin_replaces_lost_name.py` holds.

**Cost.** None.
