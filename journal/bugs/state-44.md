# state-44: `sync --max-revocations 0` ends access and prints "No changes"

Status: fixed

Found by a model tester of the controller's fixes.

**How it showed.** The first `sync` after a restoration cut off unlisted technicians whose enrollments were lost. It asked for no confirmation, ignored the limit, and printed a warning and "No changes".

**Cause.** The cutoff of [access-7](access-7.md) was not a part of the plan.

**Fix.** The cutoff is a change, `- lost-enrollments`, which is previewed, confirmed and reported, and counts as one revocation. A lost enrollment whose session a connector has reported is named, counted and revoked like any other.

One without a reported session cannot be counted, so a limit above 0 can still be exceeded. A network with one such leaver and a network with thirty such technicians whom a truncated list omits have the same database, directory and list. The first must be synchronized, and the second refused.

**Failed attempts.** The cutoff was made to exceed every limit. The documented `sync --yes` then failed after each restoration and left even the named leavers their access, which is [access-7](access-7.md) again. Ten tests of `merge`, `upgrade` and `model` failed, so it was undone.

**Test.** `cutoff_is_previewed_confirmed_and_counted_as_a_revocation` and `lost_enrollments_with_a_session_are_named_and_counted` of weir-controller's `cutoff`, which fail without the fix. `known_issues::lost_enrollments_without_a_session_count_against_the_revocation_limit` shows the remainder.

**Rerun.** The finder's script is lost. A new one, with a technician whom cdf109b enrolled, shows the bug before the fix and holds after it.

**Cost.** After each restoration, one `sync` needs a confirmation or room for one revocation, even if nothing was lost. In that run, a hostile connector can have names revoked that are neither known nor listed, or make the run exceed its limit.

**Closed by the [log](../control-log.md).** A credential is returned once a relay holds its enrollment, so a restored controller knows and counts each technician, and the cutoff is deleted. While no relay runs, the credential lasts an hour, and is not renewed if its entry is lost. Tests: `recovery::sync_after_a_restoration_counts_each_enrollment_against_the_revocation_limit` and `recovery::enrollment_that_no_relay_holds_lasts_an_hour_and_is_not_renewed_once_it_is_lost`.
