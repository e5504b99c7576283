# data-9: a reply stops at 106,496 bytes while its session reads in blocks

Status: fixed

**Found by.** Model testers of streams and history.

**Symptom.** Beside streams that fetched 64 KiB at a time, a 300 KB reply got nothing beyond its first 104 KiB.

**Cause.** Each block starts on the short lane, which had strict priority over its circuit's bulk lane at every hop.

**Fix.** The short lane may lead a waiting bulk lane by 128 KiB. Beyond that the two alternate.

**Test.** `a_long_transfer_advances_while_short_ones_fill_the_link` measured 0 bit/s before the fix.

**Rerun.** `streams/bulk_starvation.py` holds (2.0 s), also at 1 Mbit/s with 6 streams (10.2 s) and for 5 MB at 20 Mbit/s with 12 (4.9 s). `history/short_lane_starvation.py mode=reply` holds.

**Cost.** Beside a long transfer, short replies beyond the first 128 KiB get half of the circuit's rate instead of all. A relay without the fix still starves the lane on its own links.
