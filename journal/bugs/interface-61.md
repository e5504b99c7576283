# interface-61: an admin loses a replica's address that a typo replaced

Status: fixed

Found by a model tester of the fix for [access-56](access-56.md).

**How it showed.** One of two `controllers` addresses was mistyped, and the other replica died. `revoke` could not connect until `admin.controllers` was set. cdf109b does the same.

**Cause.** Of the previous addresses, the admin's credential keeps only the one that answered.

**Fix.** While the file has addresses that are no longer listed, each command asks every listed address for the status. It drops the others once all have answered.

**Test.** `admin_files::mistyped_address_does_not_replace_that_of_a_replica` of weir-controller.

**Cost.** Until then, a listed address that is silent adds 2 s to each request.
