# failover-70: a degraded relay among three resets streams

Status: open

**Found by.** The simulator, once its checks timed the data itself and no longer excused every loss among three relays.

**Symptom.** In 9 of 6,000 random seeds, streams are reset with `RelayLinkLost` although all three relays run.

**Cause.** The degraded relay loses a link, which is the evidence that fewer than three relays work. The ends cannot know by their deadline that it will return.

**Fix.** None was tried. Holding the streams would break the deadline for a relay that has failed ([failover-32](bug-failover-32.md)). A fourth relay avoids it.

**Test.** `seeds::known_issues::a_degraded_relay_among_three_resets_no_stream`.
