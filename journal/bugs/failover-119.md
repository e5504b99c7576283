# failover-119: nine of 200,000 random scenarios fail outside the known classes

Status: partly fixed

Found by a model developer, with the simulator's seeds from 700000000. None was shown on real processes.

| Seed | Failure | Cause, from its trace |
|---|---|---|
| 700052862 | A reset | The last relay, limited to 64 kbit/s, reports the connector's link lost before the connector notices and announces its survival. At an RTT of 700 ms, no build refutes the report before the deadline |
| 700192602 | A reset | A relay that drops large packets takes two circuits, and 30 ms later the client closes a replaced third as `Finished`. The connector takes that for the end of the session, and does not wait for the build at an RTT of over 600 ms |
| 700158766 | A reset | [failover-70](failover-70.md), with `ClientLinkLost` as the reason |
| 700040292, 700136302 | Data is 11 s late | One of three relays drops large packets for 13 s, so each new circuit fails too: [failover-32](failover-32.md) beyond its class's bound |
| 700144730, 700176142 | Data is 6 to 7 s late | At 128 kbit/s, the session has a circuit again, and one stream waits beside other transfers. Probably [failover-33](failover-33.md); the queues were not traced |
| 700160966 | An interruption is 0.1 s too long | At 128 kbit/s and 600 ms, the failure takes all circuits and builds of a session, and the next build needs over 2.7 s |
| 700090445 | 26 dials in 10 s, where 25 are allowed | A connector that holds a session probes a crashed relay every 0.3 to 0.4 s |

**Fix.** With [leases](../leases.md), neither one relay's report nor a `Finished` teardown resets a stream, and a connector no longer probes relays. The three resets and the flood of dials are gone.

**Still open.** 700040292 and 700144730 have the same delays as before. The other three delays are within their classes or gone, by a change of timing only.

**Seed 19610** passed until links kept their rate. One of three relays carries 64 kbit/s for 11.7 s, and data waited 15.3 s, where its class
allows 15. **Wrong guess: the three bulk connections that the client dials to that relay.** Limiting them changed the seed's timing, and failed three other tests.
The session's only build had that relay as its entry, and its timeout grew with the RTT of that very link, so nothing raced it for 7 s. In an outage, a build whose
entry link is 0.4 s later than the others is now judged by the others' RTT. Racing every slow build of an outage fixed the seed too, and delayed seed 530032276.

**Seed 70000082** still has its delay of 1.3 s beyond the deadline, at an RTT of 700 ms among four relays. All bulk connections of one relay go silent, and both
subflows cross it. Its links are found one after the other, 2.4 and 4.9 s after the fault. **Failed: moving at once to the third subflow,** which avoids that relay.
The data arrived 4 ms sooner, so the second link is not the whole cause. The rest was not traced.

With other timings of the same code, two stuttering relays paused a stream for 5.85 s against 5, and 30% loss at the last relay a download for 2.4 s
against 1.5. Those tests pass again by a change of timing only.

Seed 560000590 draws its fault from the relays in use. Since [the shortage's timeout changed](../reset-evidence.md), a lost bulk connection falls on
its entry relay instead of its middle one. That relay's link to the next stalls, and after the rebuild its link to the client, so data waits 16.3 s.
Probing the client's bulk connections at the first teardown changed nothing.

**Test.** The simulator's `seeds::known_issues::few_delays_exceed_the_bounds_of_their_classes` bounds how many of these seeds fail.

**What `DelayAmongThreeRelays` counts in `FAILED_SEEDS`.** At be403150 five seeds show it, and the test's limit is six. In 2304, 112344 and 128442, one of three relays restarts and a client at 600 to 700 ms must build again.
A build is four round trips from the relay's return, and five there: these seeds draw a `circuit_buffer_limit` of 8 KiB, which leaves the interactive lane one cell for each round trip. 110272 and 7206252 have a degraded relay on every path. No rule was changed.
