# data-10: small writes on a slow link end the session

Status: fixed

**Found by.** Model testers of streams and history.

**Symptom.** Pairs of small writes ended a whole session as `protocol_violation`.

**Cause.** At the edge of its interactive allowance a stream changed lanes with every write. Behind a slow paced lane, each change left a gap, and the receiver accepts 1,024.

**Fix.** A stream returns to the interactive lane at most 16 times before the latest return is confirmed.

**Test.** `writes_that_alternate_between_lanes_stay_within_the_receivers_gap_limit` failed before the fix. The simulator now fails on any protocol violation between honest nodes.

**Rerun.** `streams/lane_gaps.py` and `history/short_lane_starvation.py mode=log` hold.

**Cost.** Some small writes stay on a paced lane, behind data of their own stream that they had to wait for anyway. Not measured.
