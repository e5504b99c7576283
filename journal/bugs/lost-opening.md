# lost-opening: a stream whose opening is lost is missing from later periods until it ends

Status: open

Found by a model tester.

**How it showed.** The controller lost its disk while a stream was open. A query for a period after the gap had neither that stream nor a gap. Its row appears when it ends.

**Cause.** A gap covers the times of the lost entries, and the controller does not know which of their streams are still open.

**Fix.** None yet. The connector must repeat the openings of its open streams after a loss, which needs a reply that tells it of one, and a walk over its sessions. Leaving every gap open until the connector restarts would mark all later queries.

**Test.** `known_issues::stream_whose_opening_is_lost_shows_in_a_later_period`, which is expected to fail.
