# access-35: `sync` on a replica of cdf109b revokes admins

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** An upgraded replica added an admin, and a dump from before that was restored. `sync` on a replica of cdf109b then revoked the admin as an unlisted technician.

**Cause.** The fix of [interface-19](interface-19.md) gave an admin's entry a reserved group id. Without a row, cdf109b takes any entry with groups for a technician's.

**Fix.** The entry has no groups, and a reserved entry marks its generation as an admin's. Only the controller's own view has the reserved group id.

**Failed attempts.** None.

**Test.** `compatibility::admins_have_no_groups_in_the_directory_and_outlast_a_restoration` of weir-controller, which fails without the fix.

**Rerun.** The finder's script is lost. A new one, with cdf109b and PostgreSQL, shows the bug before the fix and holds after it. A rolling upgrade without the restoration did not show it.

**Cost.** One more entry of the directory for each admin.
