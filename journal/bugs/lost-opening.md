# lost-opening: a stream whose opening is lost is missing from later periods until it ends

Status: fixed

Found by a model tester.

**How it showed.** The controller lost its disk while a stream was open. A query for a period after the gap had neither that stream nor a gap.

**Cause.** A gap covers the times of the lost entries, and the controller does not know which of their streams are still open.

**Fix.** The reply to a batch names the newest gap in its process's entries. Once the connector has delivered its spool, it records the openings of all open streams again, 4,096 in each flush. A successor does so after an upgrade, since no reply tells it of its predecessor's gaps.

| Option | Why not |
|---|---|
| Leave each gap open until the connector restarts | It marks all later queries |
| Repeat the openings every 10 minutes | Over 400 writes a second for 250,000 streams, and wrong answers in between |
| Repeat them at the first reply | A spool that is still full drops them, which makes the next gap |

**Cost.** One read for each batch, and one entry for each open stream after a gap or an upgrade. The reply has a new last field, for connectors that ask for it.

**A crash before the repetition.** That fix left the stream missing if its connector crashed first. The same holds for any second loss: an end in a later gap leaves no row between the two. Both follow from one rule: the time between two losses is complete only if a whole repetition lies between them. So the connector's query now says after which sequence number it has repeated all openings, once `complete_until` has passed the repetition's end. The controller stores that unless a later gap exists, and extends every other gap to the next loss. A clean stop records all ends, and a handover passes the gap on to the successor.

| Option | Why not |
|---|---|
| Extend each gap of a crashed process to the crash | One gap in January would mark everything until a crash in March |
| An entry that marks the repetition | A controller of 0.3.0 refuses a batch with an unknown entry |

A gap is now longer by up to 20 s, until the next batch says so. For a connector of 0.3.0, which repeats nothing, it lasts until its restart or upgrade.

**Test.** `streams_whose_openings_are_lost_show_in_a_later_period` and `successor_records_a_stream_whose_opening_its_predecessor_has_lost` in `control_plane::access`. In weir-controller, `access::gap_lasts_until_a_crash_unless_the_openings_were_repeated`, and the seeded model `every_moment_of_a_stream_has_a_row_or_lies_in_a_gap`.
