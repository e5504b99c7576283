# site-4: streams are missing from the access record, with no gap

Status: fixed

Found by a model tester.

**How it showed.** A process started on a full disk, or without a path to the controller, or before a loss of `access.db`. A query for its 20 streams had no row and no gap.

**Cause.** Gaps came only from processes that the controller knew.

**Fix.** Each process reports since when no other has run, and all other time is a gap. See [Gaps as the complement of coverage](../access-record.md#coverage).

**Cost.** A stopped connector shows `not_delivered` after 40 s, until it starts again.

**Test.** `access::coverage::tests::every_moment_of_a_process_is_delivered_or_lies_in_a_gap`, and `access::process_that_the_record_lacks_is_a_gap_and_a_removal_ends_it`.
