# second-outage-report: the connector misses an outage that follows a brief return

Status: mostly fixed

**Found by** a model tester, also on ce7f238e. A client with idle streams at an RTT of 300 ms was cut off for 2.6 s, returned for about 1 s, and was cut off again. For 6 of 120 streams the connector
logged nothing until the client returned, or after 32 s in a longer outage.

**Cause.** Only the link of the preferred subflow had the short heartbeat. After a break, the streams resume on whichever subflow answers first, and the client prefers that one a round trip later at best.
In between, both ends depended on a link that nothing watched. A move also counted only the preferred subflow as left, so the loss of the one that had carried the streams passed for a standby's.

**Fix.** Neither end's deadline depends any longer on the heartbeat of the link that carries the streams:

| Where | Rule |
|---|---|
| Client | A silent link is reported at most 4 s after the subflow's unanswered message. A move counts the first subflow that has not failed as left |
| Connector | Until the client's `Routing` names it first, the connector asks for a reply after 1 s without a cell, and reports after 4 s |

**Failed:** the short heartbeat on that subflow's link from the moment that the outage ends. It gave the same reports, but behind a queue of 3 s a client's traffic rose from 2.7 to 3.3 times its usual, over the limit of `stability`.

**Result.** A sweep cut the client or the site for 1.5 to 30 s, and 0.1 to 4 s later cut either again or changed the client's address, at RTTs of 20 to 600 ms.

| Second fault | Runs without both reports in 5 s: before, of 2,000 | After, of 3,000 |
|---|---|---|
| A cut | 14 | 0 |
| A new address | 14 | 12 |

In the four of those 12 that were read, the address changed within a round trip of the first resumption, and a new circuit carried the data 1 to 3 s later. Both ends logged one interruption for the two faults.
A second sweep, of keystrokes only, still has one late report at the client in 4,000 runs, after an outage of 13 s.
**Failed:** taking a subflow for unreported once its answer has ended the outage. It changed none of three such seeds.

On real processes, the tester's case still had 1 late report in 50 streams, where it had 6 in 120. The second cut came 0.17 s after the client's resumption, and the connector logged it only at the return. It was not traced.
The `Routing` may have arrived while the ping with the new interval was lost.

A second tester found no late report with new clients, and 1 in 40 with those of a4364f9b.

**Cost.** One `Progress` a second for a session in that state, which a `Routing` ends.

**Test.** `failure::breaks::both_ends_report_an_outage_that_follows_a_clients_brief_return`, `both_ends_report_the_loss_of_a_circuit_that_has_just_ended_an_outage` and `a_client_dates_a_silent_link_by_its_sessions_unanswered_message` in the simulator.
