# interface-61: an admin loses a replica's address that a typo replaced

Status: open

Found by a model tester of the fix for [access-56](access-56.md).

**How it showed.** One of two `controllers` addresses was mistyped, and the other replica died. `revoke` could not connect until `admin.controllers` was set. cdf109b does the same.

**Cause.** Of the previous addresses, the admin's credential keeps only the one that answered. No fix was tried.

**Test.** None.
