# lost-opening: a stream whose opening is lost is missing from later periods until it ends

Status: fixed, unless the connector crashes first

Found by a model tester.

**How it showed.** The controller lost its disk while a stream was open. A query for a period after the gap had neither that stream nor a gap.

**Cause.** A gap covers the times of the lost entries, and the controller does not know which of their streams are still open.

**Fix.** The reply to a batch names the newest gap in its process's entries. Once the connector has delivered its spool, it records the openings of all open streams again, 4,096 in each flush. A successor does so after an upgrade, since no reply tells it of its predecessor's gaps.

| Option | Why not |
|---|---|
| Leave each gap open until the connector restarts | It marks all later queries |
| Repeat the openings every 10 minutes | Over 400 writes a second for 250,000 streams, and wrong answers in between |
| Repeat them at the first reply | A spool that is still full drops them, which makes the next gap |

**Cost.** One read for each batch, and one entry for each open stream after a gap or an upgrade. The reply has a new last field, for connectors that ask for it. The stream stays missing if its connector crashes between the loss and its next delivery, or if either side runs 0.3.0.

**Test.** `streams_whose_openings_are_lost_show_in_a_later_period` and `successor_records_a_stream_whose_opening_its_predecessor_has_lost` in `control_plane::access`. `access::known_issues::stream_whose_opening_is_lost_before_a_crash_shows_until_the_crash` of weir-controller is expected to fail.
