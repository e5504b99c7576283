# core2-3: after a site's outage, downloads wait for TCP's backoff on a kept link

Status: open

Found by a model tester of the fix that keeps a connector's silent links.

**How it shows.** After an outage of 12 to 19 s at an RTT of 300 ms, keystrokes flow within 1 s, and video waits 2.4 to 5.7 s with no report. a4364f9b, which dialed again, took at most 3.5 s. Nothing is lost.

**Cause,** by reading. Only the interactive connection's retransmission timeout is limited, and a bulk connection may back off for 6 s before it counts as stalled.

**Test.** None yet.
