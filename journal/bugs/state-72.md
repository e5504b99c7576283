# state-72: a shifted row with a trailing delimiter is read as written

Status: fixed

Found by a model tester of the fix for [interface-59](interface-59.md).

**How it showed.** Below `Person,User,Phone`, the joiner's row `Ng, Bo,bng,` kept the access of the leaver `bo`. If most rows were shifted, `sync` revoked listed technicians. cdf109b does the same. The fix for [state-66](state-66.md) refused such lists until that for interface-59.

**Cause.** An empty surplus field passes if most rows have one, or if the shifted name is a technician's.

**Why it is open.** No further fix was tried. The stricter rule refused valid lists.

**Test.** `staff::known_issues::list_whose_rows_are_all_shifted_is_refused` of weir-controller is expected to fail.

**Final fix.** The reader above and its tests were replaced by a [schema](../staff-lists.md). Every row must have the header's field count. The test is `admin::staff_list::tests::rows_that_do_not_match_the_header_are_refused` of weir-controller.
