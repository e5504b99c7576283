# core2-3: after a site's outage, downloads wait for TCP's backoff on a kept link

Status: fixed

**Found by** a model tester of the fix that keeps a connector's silent links. After an outage of 12 to 19 s at an RTT of 300 ms, keystrokes flowed within 1 s, and video waited 2.4 to 5.7 s with no report.

**Cause.** Only the interactive connection's retransmission timeout was limited, and a bulk connection may back off for 6 s before it counts as stalled.

**Fix.** On a silent link between servers, the limit applies to every connection. A client's link keeps the old rule, for [the reason that was measured there](../outage-recovery.md).
In the simulator, after outages of 5 to 18 s, video waited 1.0 to 5.2 s, and now 0.9 to 1.6 s. On real processes, after outages of 9, 12 and 17 s, it paused 2.1, 2.0 and 2.4 s
longer than the outage before, and 2.1, 1.3 and 1.6 s after, in one run each on a busy machine. Those runs did not meet the longest backoffs.

**Cost.** Each bulk connection that has unacknowledged data repeats one packet a second, for at most 20 s.

**Test.** `failure::site_outage` in the simulator.
