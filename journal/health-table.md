# One health table, an order of dials, and a budget

**Decision: a client records the edges that failed and blames nobody. Dials go round the regions, with every third at
home. A build takes the path that shares least with recent failures. One token bucket paces both.** A client that a
firewall confines to one region is back 2 to 2.5 s after its entries hang, where it took 14 s or over a minute. The storm
after 20,000 broken circuits is unchanged. The code is no smaller, and a ship's echo still takes 4.8 s.

## Problem

Sixteen stores held opinions about relays, each with its own expiry, and the time left on a penalty encoded why it was
given. Dials were ranked by seven keys and paths by eleven. A second planner existed because the first blamed the wrong
side of a partition. Each was the fix of one scenario, and several had caused the next bug.

[Leases](leases.md) removed the resets, but not the waits. A confined client counted its unanswered dials by region, so it
tried every blocked region, several times each, before the untried relays of the one that worked.

## Dials

An unanswered dial may mean a dead relay, a dead region, a firewall or the client's own outage. The order does not choose.

| Order | Verdict |
|---|---|
| One round robin over all relays, so that none is dialed twice while any other is untried | Not built. By calculation, an outage uses up the home region's 5 relays, and a confined client then waits for up to 55 dials, which is most of a minute at one a second. It would repeat the bug after each outage |
| Home and the others alternate | Not built. A client that reaches only the farthest of 12 regions would need 22 dials |
| **Every third dial at home, the other regions in turn, and no repeat within either group while a relay is untried** | Chosen |

Home is the region of the nearest link when there were last enough, so it follows a firewall that allows only a far one.
No dial is canceled below 12 pending, since each retransmitted SYN is another chance when the network returns.

## Builds

A record has a hop, a symptom and the entry through which it was seen. Its weight halves every 3 s. A relay's *overlap* is
the sum of what it shares with the records:

| It is | Share |
|---|---|
| The end of a failed hop, a late entry, or on its own entry's list of unreachable relays | 1 |
| In the region of one, if no entry there has been heard since | 1/4 |
| On a late circuit that no failure explains, or only on another entry's list | 1/4 |
| The reporter of several failures | 3/2 for each beyond the first |
| In a region that reports several relays of other regions | 3/4 for each beyond the first. Those reports then count 1/4 for paths from elsewhere |

The shares are an order of plausibility, and were not fitted. Inference over faults, as in network tomography, was
considered and not built: a winning hypothesis such as "the site's region is dead" gives no reason to try anything else.

## Results

`recovery` in the simulator, seeds 1000 to 1099. Cells are the median and the maximum time to the next echo in seconds,
from the fault or from the outage's end. 60 means a lost stream or no echo. Each column adds one change to the last, so
its difference is that change's gain. The access RTT is 60 ms unless stated.

| Scenario | de75b2e | Leases | Dials and budget | Builds, and the fixes below |
|---|---|---|---|---|
| Confined to the nearest region; both entries hang | 13.7, 14.1 | 13.7, 14.1 | 1.9, 2.0 | 1.9, 2.1 |
| Confined to a far region; the same | 60, 60 | 60, 60 | 2.4, 2.5 | 2.4, 2.5 |
| Confined, after 10 s of outage | 1.0, 1.9 | 1.1, 2.0 | 1.1, 2.3 | 0.9, 1.9 |
| Only the farthest of 8 regions works after an outage | 1.9, 11.5 | 1.9, 11.4 | 3.6, 7.5 | 3.1, 8.0 |
| Outage of 45 s | 1.0, 1.8 | 1.0, 1.7 | 0.9, 1.8 | 0.9, 1.7 |
| The same at 700 ms | 5.1, 6.4 | 5.1, 6.4 | 4.8, 5.4 | 4.8, 5.4 |
| New address | 1.7, 1.9 | 1.7, 1.9 | 1.7, 1.9 | 1.7, 1.9 |
| A proxy restarts | 0.8, 1.4 | 0.8, 1.3 | 1.0, 1.7 | 0.8, 1.2 |
| The same beside a hung region | 0.8, 60 | 0.8, 3.6 | 1.0, 2.8 | 0.8, 2.3 |
| The home region hangs | 1.8, 2.1 | 1.8, 2.1 | 1.8, 1.9 | 1.8, 1.9 |
| The same at 300 ms | 3.5, 3.6 | 3.5, 3.6 | 3.5, 4.2 | 3.5, 4.1 |
| The same beside a dead region | 1.9, 3.0 | 1.9, 3.1 | 1.7, 3.1 | 0.3, 3.0 |
| It crashes beside dead relays, at 100 ms | 1.8, 60 | 1.3, 6.2 | 1.0, 2.0 | 1.3, 2.0 |
| It hangs, and has the site | 1.8, 2.0 | 1.8, 2.0 | 1.8, 2.0 | 1.8, 2.0 |
| A distant site's region hangs | 0.3, 1.0 | 0.3, 1.0 | 0.3, 1.0 | 0.3, 1.8 |
| The home region is partitioned | 2.4, 2.7 | 2.4, 2.7 | 2.4, 2.7 | 2.6, 3.3 |
| A relay of each path hangs | 0.9, 2.3 | 0.9, 1.7 | 0.9, 1.7 | 0.9, 1.7 |

The costs are in four rows. A client that reaches only the farthest of eight regions after an outage waits 1 s longer at
the median. The maximum is 0.6 s higher at 300 ms, and 0.8 s higher when a distant site's region hangs. And a partition takes 0.2 s longer at the median,
since the build from the far side waits for the second report instead of running beside the others.

| Storm in 20 s, one run each | Circuits | Dials | Handshakes | Most in 1 s | Last resumption, s |
|---|---|---|---|---|---|
| A relay crashes: de75b2e | 20,005 | 2,161 | 48,260 | 10,458 | 1.0 |
| With the table | 19,893 | 2,128 | 46,710 | 10,689 | 1.0 |
| It hangs: de75b2e | 20,005 | 2,963 | 45,439 | 6,327 | 2.8 |
| With the table | 19,893 | 2,877 | 44,563 | 6,226 | 2.9 |
| A region crashes: de75b2e | 19,007 | 4,161 | 21,637 | 6,300 | 1.0 |
| With the table | 19,174 | 2,568 | 19,977 | 6,374 | 1.0 |
| It hangs: leases | 19,222 | 4,971 | 22,673 | 5,483 | 2.9 |
| With the table | 19,174 | 3,621 | 19,983 | 5,318 | 2.8 |

The storms were run before the last three small changes, which leave the test's own storm of 231 circuits identical. The
simulator has no CPU time, so they count attempts. `restart-storm.toml` was not run, although dials after closed links are
no longer 3 s apart.

On 9,000 fresh random seeds, 5 runs failed before the change and 5 after it, and the classes of known delays were counted
98 and 108 times. Of the pinned seeds of open bugs, 8 no longer show theirs. The new timing made seed 43916 show
[failover-69](bugs/failover-69.md) beyond its class's bound, which took a fix at the relays. The figures above precede that fix.

## What failed

- **Counting failed builds per entry.** In a partition each entry of the home region failed once, and each replacement was
  its neighbor: a median of 3.8 s and up to 9.7 s. Counting the reports that leave a *region* gave 3.0 and 3.8 s. Racing a
  build as soon as a clearly better entry has connected gave 2.6 and 3.3 s.
- **Closing an entry because another relay reports it.** That closed the far side's links in a partition. A link is its
  own evidence now.
- **Refusals without a round trip** emptied the bucket at once, so a proxy's return was noticed after 1.0 s instead of 0.77.
  Dials are now 100 ms apart, which gave 0.75 s with 19 dials instead of 48.
- **Racing by the lowest RTT on a full 128 kbit/s link.** Six handshakes shared the queue, and the first took 8 s. The race
  now waits for the access link's queue, and longer with each pending dial while a link works.
- **Spares on that link** still took what the repeated data needed. Over 300 seeds of `failure::narrowband`, waits of 9 s
  or more were 2 before the redesign and 5 after it. Deferring spares by eight queue delays gave 2 again.
- **Wrong guess: every changed seed is a regression.** Downloads at 128 kbit/s were interrupted on 20 of 24 seeds instead of 16,
  and on 190 of 300 others, which is the known rate of two in three.
- **At an RTT of 4 s, two links went silent in turn,** and each canceled the build on the other for good. A build now
  waits for 1.5 times its link's RTT.

## Not reached

- **An echo 3 s after an outage at an RTT of 700 ms.** A dial, a build and an echo are 7 round trips, 4.9 s, and the median
  is now at that floor. Only the old circuits can be faster. That needs a link that resumes on a new connection, or a cap
  on TCP's retransmission timeout, which [fires on every packet](congestion-control.md) of a narrowband link. Neither was built.
- **Less code.** The client and `path.rs` have about 5,700 lines without tests and 81 `Duration` constants, before and after. de75b2e had 5,504 and 75. What went was as large as what came. The rest is moves, reviews and opens, which this did not redesign.
