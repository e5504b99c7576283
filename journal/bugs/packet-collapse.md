# packet-collapse: a network whose hosts are limited by packets stays overloaded

Status: open, fixed in part

**Found by** a model, in [three runs at full size](../time-use.md#with-each-stall-measured) and [two at a fifth](../beyond-target.md).

**How it shows.** Once the relays' hosts carry all the packets that they can, queues of 1 to 30 s form in front of them. Goodput falls below what the same hosts carried just before,
streams are interrupted by the million, and reports come late. It lasts as long as the load. No byte is wrong.

**Cause.** The response to the queue is more work. The relays' threads stay below the load at which they mark cells or refuse work, because the queue is in front of the host.
The counters of the collapsed run show what starts the builds. In its first 16 s, degraded relays asked 16,000 to 19,000 circuits a second to leave, for relays that had the same queue a moment later.
Then links between relays closed after 3.5 s of silence, 18,000 times in the run and with 1.9 million circuits.

`scenarios/packet-limit.toml` shows the same in the simulator, whose ports can now limit packets. At its peak, 5,900 of 10,900 records a second are interactive cells, 2.5 times the keystrokes' own,
and 1,900 are heartbeats. Both pass outside the links' rate control.

**Fix, in part.** A relay whose nearest links have a long standing delay marks its cells as overloaded, unless it can send its circuits elsewhere. It does that only if half of its region's
other relays have room. The mark already stops hedges, copies, bypasses and reviews, and throttles opens.

Two seeds each, three for the first two rows, at the peak of 35 s. Each row is one change to the first, unless it says otherwise, and marks start at 100 ms.

| Option | Hops built | Interruptions | Goodput of the run, Mbit/s | Longest port queue, s | Failed opens |
|---|---|---|---|---|---|
| Before | 4,448 to 6,145 | 1,678 to 2,961 | 4.0 to 4.1 | 1.1 | 9 to 23 |
| Failed: a silent link between relays stays for 20 s | 3,457 to 4,012 | 4,765 to 5,160 | 0.8 to 1.1 | 5.0 to 6.5 | 1,707 to 2,312 |
| No relay asks a circuit to leave | 5,790, 7,823 | 3,241, 3,722 | 3.7, 3.8 | 1.2, 1.3 | 14, 3 |
| Marks at any standing delay. Not kept: a relay that alone is slow would hold its sessions | 1,718, 2,171 | 307, 826 | 4.9, 4.7 | 1.0 | 0, 2 |
| Failed: those marks, and the 20 s | 2,824, 3,685 | 5,378, 5,747 | 1.1, 1.0 | 4.6, 5.2 | 1,469, 2,166 |
| Marks unless any relay of the region has room | 2,971, 2,654 | 1,057, 1,494 | 5.0, 4.8 | 1.2 | 1, 5 |
| **Marks unless half of them have room** | 2,577, 2,197 | 1,061, 920 | 5.2, 5.0 | 1.5, 1.1 | 7, 2 |
| Failed: that, and room means a jitter below 100 ms | 3,371, 2,925 | 1,598, 1,448 | 5.1, 4.5 | 1.3 | 7, 17 |
| Not kept: the chosen marks, and no link competes or raises its base delay | 1,917, 2,051 | 564, 448 | 3.9, 4.0 | 1.1, 1.0 | 0 |

With [demoted-keystrokes](demoted-keystrokes.md) fixed too, six seeds built 1,518 to 4,080 hops and had 248 to 1,911 interruptions, so the seeds vary by more than the last rows do.

**Wrong guess: closing silent links is the amplifier.** It also discards their queues. A link that stays is silent again in each round trip, and each time sends a notice on every circuit and
keepalives on all bulk connections of the relay. Those grew to 4,000 packets a second, and the queues to 12 s. So links between relays still close at their report deadline.

**The first form took a longer route for a queue.** A tester lengthened all routes between idle relays by 150 ms. All then marked their cells, about half of 200 opens a second were refused, and sessions stayed on a
relay that degraded afterwards. A queue now also needs a delay that varies by 50 ms, and paced cells of four clients that wait. With that, six seeds built 1,645 to 4,534 hops and had 45 to 2,059
interruptions. A second tester added 80 ms of jitter and 16 light transfers, and 771 of 1,600 opens were refused again.
So the delay must now stand at 300 ms and vary by 150. That case then refused none, in one run. In the test's seeds this still builds 1.6 hops per circuit instead of 2.3, but has as many interruptions as no marks: 3,277.
A longer route that exceeded both values was then still taken for a queue for up to 20 minutes, the time for which a relay remembers a link's normal RTT.
A queue is now measured from the lowest delay of the last 30 to 60 s, which bounds that to a minute. In its first minute, such a route and a queue give the relay the same pongs.
On real processes, 70 s after routes had become 350 to 650 ms longer, 0 of 1,600 opens were refused instead of 773, in one run each.
The cost is that a longer overload is marked only while its queue is 300 ms above its own recent lowest.

**On real hosts** the gain is [not shown](../beyond-target.md#do-the-marks-help-on-real-hosts).

**What remains.** The queue still stands at 0.3 to 1 s for each port, and a keystroke takes 4 s at the median. A relay's links share no controller, so each keeps its minimum rate and takes the
others' queue for TCP's. The last row lowers the later keystroke p99 from 4 to 1.6 s, but a relay beside real TCP flows would starve. Opens are hardly refused here, since a connector
admits at least 100 a second.

**Test.** `packet_limit::the_response_to_full_hosts_adds_little_load_and_strands_no_keystrokes` in `weir-sim` bounds the builds, and the interruptions that remain.
`a_longer_route_between_all_relays_is_no_overload` fails with the first form. In `weir-proto`, `relay::health::tests` has the bound of a minute, and an expected failure for that minute.
