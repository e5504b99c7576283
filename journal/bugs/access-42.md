# access-42: a newer backup returns access that the cutoff has ended

Status: fixed

Found by a model developer.

**How it showed.** After a restoration, `sync` cut off a leaver whose enrollment no relay had. A newer backup with that enrollment was then restored. With a record, the laptop had its access back at once. With a row of cdf109b, it was listed as enrolled, and a later list with the name readmitted it.

**Cause.** A merge ignored the other branch's cutoff, and nodes admit any credential that has a record.

**Fix.** A merge applies each branch's cutoff to the other's enrollments. One with a record is [revoked](access-45.md), unless a later command has set its groups. A row without a record is deleted, so a later list issues a token.

**Failed attempts.** None.

**Test.** `record_in_a_newer_backup_returns_no_access_that_was_cut_off` and `row_in_a_newer_backup_returns_no_access_that_was_cut_off` of weir-controller's `cutoff`, which fail without the fix.

**Rerun.** A script shows both cases on real processes before the fix, and holds after it.

**Cost.** A merge that brings a newer cutoff reads each technician's name and generation.
