# access-41: `sync` leaves access to a leaver who is listed as revoked

Status: fixed

Found by a model developer.

**How it showed.** A technician replaced a laptop under 0.1.0, after the backup. After the upgrade and a restoration, a `sync` without the name left that laptop its access. So did a reinstatement that no relay had saved.

**Cause.** 0.1.0 published a re-enrollment in the form of a revocation. `sync` skips revoked names, and the cutoff of [access-7](access-7.md) applied only to names without an entry.

**Fix.** The cutoff also applies to each revoked name, unless that `sync` reinstates it.

**Failed attempts.** Including the reinstated names ended confirmed access in the model test, at seed 3.

**Test.** `cutoff::cutoff_ends_a_lost_enrollment_of_a_name_that_is_listed_as_revoked` of weir-controller, which fails without the fix.

**Rerun.** A script with 05f4764 shows the bug before the fix and holds after it. A laptop that was replaced before the backup keeps its access.

**Cost.** One more entry of the directory for each revoked name, written in batches. A listed technician with such a lost re-enrollment, whom `sync` reports as revoked, needs `--reinstate`.
