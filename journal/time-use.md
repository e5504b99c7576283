# Where the time goes at full size

## Question

The [two runs at full size](full-size.md) report totals over all hosts, and two starved hosts dominate them. One machine cannot show
how 108 hosts of different speeds spend their time. So, with each host's CPU states sampled: in each phase and fault, when have half,
90% and all of the hosts finished, what do they do until then, and why are the last ones last? The smallest test bed is the scenario's own
108 hosts, with the shortened schedule.

`weir-load report --time-use` gives the figures. CPU states are from `/proc/stat` and each process's own counters, once a second.

## Before this round's last changes (a4364f9b)

40,120 clients, 258,000 streams and 7.7 Gbit/s for a 2-minute peak, and then 13 faults. Hypervisors took 4 to 74% of a host's runnable
time, 26% at the median. A host has finished a fault when 99% of its interrupted streams have resumed. Times are in seconds.

| Phase | Limit, and how it is counted | Half of the hosts | 90% | Last | Relay hosts until the 90%: Weir's own code, its system calls, tunnels and controls, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|---|
| Open 95% of 250,000 streams | 77: the generator's schedule | 77 | 78 | 90 | 4, 4, 24, 21, 48 | A client host with 39% stolen |
| A relay killed | 0.3: the close's way to the client, and a round trip on the standby | 1.3 | 2.7 | 8.5 | 8, 7, 38, 16, 31 | A connector that waited for a client host with 37% stolen and 6% idle |
| A relay paused | 1.4: a heartbeat of 1 s, and the same | 2.8 | 3.0 | 4.6 | 7, 7, 37, 14, 35 | That client host |
| A relay cut off from the others | 1.4 | 2.8 | 3.3 | 5.6 | 7, 6, 38, 13, 36 | A connector, half idle |
| A relay throttled to 20 Mbit/s | None: its streams need not break | Over 15 | | | 8, 7, 39, 12, 34 | All alike: its circuits broke one by one |
| A region of six relays cut off | 2.3: the heartbeat, and 7 round trips for a new link and circuit | 8.7 | 10.4 | 13.2 | 8, 7, 37, 14, 34 | That client host, and a connector's with 56% stolen |
| All 48 connectors upgraded | 1.0: 7 round trips to attach and build | 6.1 | 8.5 | 10.3 | 10, 8, 39, 13, 31 | Hosts with over 40% stolen, and the ship's link |
| Close every stream | 20: the schedule | 21 | 31 | 56 | 4, 4, 25, 14, 54 | More work: the ship's link drained its socket buffers |

No role spent more than 0.2% of its time on disk. Connector hosts had about the relays' shares, with 23% for tunnels and test
services. Client hosts spent 26% in their 2,000 clients and the generator, and 42% in an upgrade.

| At the peak | Limit | Typical | Slowest 1% |
|---|---|---|---|
| A keystroke's added delay, ms | Plain TCP over the same hosts: 67, and 3,572 at p99 | 78 | 1,761 |
| A 30 KB request on a new stream, ms | Two loaded round trips: 455 | 598 | 10,355 |
| Relay CPUs for 7.7 Gbit/s | 11.0, at the [roofline](packet-cost.md) of 2.1 Gbit per CPU-second | 36.6 of 240 | |

**What it says.**

- **Keystrokes are at the test bed's limit.** Weir's is within 1.2 times plain TCP's delay. The tunnels take 2.4 times the relay's CPU time, and more
  is stolen than the relay uses. Five client hosts with over 27% stolen had 46,000 of the peak's 57,000 interruptions, and plain TCP's p99 was up to 18 s on them.
- **Recovery waits.** After a region's outage or an upgrade, the median host needs 4 to 6 times the limit while a third of all CPU time is idle. Most of
  these streams are idle, and an idle session [defers its rebuild](handover.md#the-storm-of-handshakes) on purpose, so that those in use go first.
- A relay's profile is flat: 47% of it is in the kernel, and no function has 5%. A client spends 14% on statuses and 8% on planning paths.

**Wrong guess: a saturated client thread starves its keystrokes.** On three hosts, uninterrupted keystrokes of the ramp waited 5 to 11 s at the
median, and their controls on the same thread 0.3 to 0.6 s. The generator was at fault. After each echo it waited for the client's worker to
name the path, so a probe fell behind once a turn of the thread took longer than a keystroke's interval. With 400 probes on a thread that
stalls 85% of the time, p99 was 8.0 s (4.3 to 10.2) beside the control's 1.3, and is 2.8 s (2.4 to 3.1) beside 1.9 without that wait. This is a correction of
the measurement and no gain of the product. Earlier figures of late hosts include it.

## After them

The question: do the fixes for [minority partitions and long queues](breaks.md), one worker for each CPU and the corrected generator remove the
losses and shorten the tails, and does the network stay calm through a peak of 10 minutes, which no run has held? That takes the same 108 hosts,
and the scenario's full length.

The build was 586c3207, which lacks only the law for [crowded links](crowded-links.md). The hosts were better, with 3 to 43% stolen and 11% at the median, and the
generator is corrected. So the two tables differ for three reasons, and neither shows a change's own gain. It cost 270 core-hours.

| Phase | Limit | Half of the hosts | 90% | Last | Relay hosts until the 90%, as above | Why the last were last |
|---|---|---|---|---|---|---|
| Open 95% of 250,000 streams | 77 | 77 | 77 | 79 | 4, 3, 27, 9, 56 | A slower machine: a client host with 28% stolen |
| A relay killed | 0.3 | 1.2 | 5.2 | 14.6 | 8, 7, 41, 8, 36 | Half-idle connectors, probably waiting for that host, which had 7% idle. Another relay's kill took 1.2, 1.4 and 2.4 |
| A relay paused | 1.4 | 2.8 | 3.0 | 3.8 | 8, 7, 42, 8, 36 | That host |
| A relay cut off from the others | 1.4 | 2.7 | 3.1 | 5.9 | 8, 7, 43, 5, 37 | That host |
| A relay throttled to 20 Mbit/s | None | 10.4 | 12.0 | 12.3 | 8, 7, 42, 8, 35 | All alike |
| A region of six relays cut off | 2.3 | 8.0 | 10.0 | 10.6 | 9, 7, 41, 10, 33 | Half-idle connectors, waiting for clients' rebuilds |
| All 48 connectors upgraded | 1.0 | 3.9 | 6.5 | 13.2 | 9, 7, 43, 7, 34 | Three connector hosts with a third or more idle. Not traced |
| Close every stream | 20 | 21 | 28 | 44 | 5, 4, 30, 6, 54 | More work: the three hosts behind access links |

| At the peak of 10 minutes | Limit | Typical | Slowest 1% |
|---|---|---|---|
| A keystroke's added delay, ms | Plain TCP: 32, and 1,303 at p99 | 33 | 393 |
| A 30 KB request on a new stream, ms | 322 | 410 | 2,359 |
| Relay CPUs for 8.05 Gbit/s | 11.5 | 34.3 of 240 | |

No stream was lost, against 7. Failed opens fell from 356 to 84 in twice the time, and an upgrade's interruptions that named a failed link from about 30% to 7%.

## What stands in the way

| Within twice the limit? | Obstacle | Measurement |
|---|---|---|
| Opening, keystrokes and typical requests: yes | | |
| A silent relay: just, at the median | A link counts as silent after 1.7 s, so that a packet can be lost twice | Reports came after 1.95 s at p50, and streams resumed 0.25 s later |
| A killed relay and an upgrade: 4 times | Idle sessions spread their rebuilds on purpose | A kill was reported after 0.1 s. In the upgrade, interrupted keystrokes waited 1.8 s at p99 and all streams 4.1 |
| A region: 3.5 times | Not isolated. The remaining relays' hosts take the region's packets, and then fall silent themselves | 139,000 streams were interrupted by silent client links in the three minutes around it, which include the rolling restart. Retransmissions rose twelvefold |
| Relay CPU: 3 times | [Wakeups and packets](packet-cost.md#fourth-round) at a low load for each core | Half of a relay's time is in the kernel. The tunnels take three times as much again, so this test bed would not show a gain |
| A calm peak: no | A queue of over 1.7 s at a host looks like a hung relay, which must be reported | 92,000 interruptions, all but 22 on ten client hosts. Seven of those had 97% of them, and a plain TCP p99 of 1.4 to 9.4 s |

## With each stall measured

The question: what causes each interruption, late report and failed open at full size, and does a relay with 30,000 circuits crash calmly? The runs above blame
"bad hosts" by their plain TCP's p99, which names no event. One machine does not show these interruptions, and a fifth of the size is calm, so this takes the same
108 hosts, with a peak of 150 s. Each host now records its CPUs' stalls and its round trips to every relay's host.

The second such run collapsed, on other hosts. Only both builds on the same 108 hosts can tell whether the code or the hosts did that. Each needs the first 30 s of the load.

### The first run (ce7f238e)

Steal was 4 to 58% of a host's runnable time, 17% at the median. All connectors were upgraded in the same second. It cost 142 core-hours, and
[the manual](../docs/performance/network.md) has its other figures. Two client hosts lost half of their CPUs in the ramp, fell two minutes behind, and then offered all the
load that they had missed. Until second 310 they dominate every tail.

| Phase | Limit | Half of the hosts | 90% | Last | Relay hosts until the 90%, as above | Why the last were last |
|---|---|---|---|---|---|---|
| Open 95% of 250,000 streams | 77 | 77 | 77 | 103 | 4, 3, 26, 14, 54 | Those two hosts, with 51 and 53% stolen |
| A relay killed, while they overloaded themselves | 0.3 | 1.6 | 13.8 | 14.4 | 7, 6, 41, 7, 39 | One of them, and two half-idle connectors |
| The same relay killed later | 0.3 | 1.3 | 2.0 | 3.0 | 8, 7, 39, 10, 36 | Half-idle client hosts in Singapore |
| A relay paused, while they did | 1.4 | 3.2 | 10.1 | 11.8 | 7, 6, 41, 8, 38 | Those two, with 5% idle |
| A relay cut off from the others | 1.4 | 2.9 | 3.2 | 3.3 | 8, 7, 42, 7, 36 | All alike |
| A relay throttled to 20 Mbit/s | None | 11.9 | 13.2 | 13.4 | 9, 7, 42, 9, 34 | All alike |
| A region of six relays cut off | 2.3 | 6.2 | 7.1 | 8.9 | 9, 7, 40, 10, 35 | Queues: the nearest other relays went from 150 to 700 Mbit/s, and round trips to them took 3 to 5 s |
| All 48 connectors upgraded at once | 1.0 | 6.7 | 7.3 | 7.9 | 12, 8, 39, 10, 31 | All alike: every circuit was built again |
| Close every stream | 20 | 21 | 36 | 53 | 4, 4, 25, 9, 59 | More work: the ship's link |

| At the peak of 140 s | Limit | Typical | Slowest 1% |
|---|---|---|---|
| A keystroke's added delay, ms | Plain TCP: 22, and 2,720 at p99 | 25 | 3,621 |
| A 30 KB request on a new stream, ms | 330 | 410 | 105,000, which includes the two hosts' lateness |
| Relay CPUs for 7.3 Gbit/s | 10.4 | 29.4 of 240 | |

The clients' interruptions that no fault explains, over the whole run, by the longest delay that was measured at the link which they name:

| Cause | Count | Of those, at the two hosts |
|---|---|---|
| A round trip of over 3 s over plain TCP | 156,846 | 125,225 |
| One of 1 to 3 s. These reports are wrong | 41,068 | 11,824 |
| A client's thread was over 1 s late | 16,808 | All |
| A host with under an eighth of its CPUs idle | 5,972 | 4,593 |
| A CPU that did not run for 1 s | 0 | |
| None. 18,950 of these name no relay, so no round trip was looked up | 20,855 | 282 |

One of them also had all 1,690 failed opens, and 1,119 of the 1,141 one-sided reports.

**Wrong guess: the hypervisor stops hosts.** No CPU stalled for over 0.8 s. The interruptions are queues in the tunnels between a client host and a relay's, and Weir's own traffic fills them.

**Failed: 30,000 circuits by draining five of a region's eleven relays.** The relay that was then killed had 14,000, since the planner spread the others' circuits over all regions.
No relay had over 23,317. [A fifth of the size](beyond-target.md#on-e816555c) reached 27,510.

### The second run (7cface3d) collapsed

It had [deferred reports](report-deadline.md), [transferred circuits](circuit-transfer.md) and the first form of [confirmed competition](confirmed-competition.md). Steal was 1 to 29%, 10% at the median.
Within 8 s of the load's start the relays' hosts were full, and they stayed so for the remaining 8 minutes. So it measures no fault's recovery, and has no table of phases.

| Before any fault | First run | Second run |
|---|---|---|
| CPUs of a relay's host with only keystrokes, without its relay | 1.15, at 35,700 segments a second | 1.48, at 39,600 |
| Goodput, Gbit/s | 7.3 | 2.8 to 6.7 |
| Added keystroke p99 of Weir and of plain TCP, s | 3.6, 2.7 | 34, 12 to 29 |
| Interruptions | 101,597 | 1,162,213 |
| Circuits created each second; relays' CPUs | 2,400; 29 | 11,000; 60 |

It had no wrong byte in 1.8 million streams. The generator gave up 41 streams that got no byte at the end, and 8,643 opens timed out. 148,757 breaks were logged late or never at one end.
Of 4.5 million unexplained interruptions, 68% met a round trip of over 3 s, 25% one of 1 to 3 s, and 6% had no measured cause.

**Wrong guess: the new rate control caused it.** On a third set of 108 hosts, one run each and in this order, seconds 15 to 25 of the load:

| | ce7f238e | 7cface3d | 7cface3d at 14 Gbit/s | ce7f238e at 14 Gbit/s |
|---|---|---|---|---|
| A third of what the relays forwarded, Gbit/s | 8.0 | 7.9 | 9.7 | 9.2 |
| Relays' CPUs | 29 | 30 | 56 | 57 |
| Circuits created each second | 1,900 | 2,200 | 9,200 | 10,300 |
| Relays' socket memory, MB | 160 | 180 | 1,000 | 1,400 |
| Interruptions at connectors by second 29 | 0 | 0 | 139,224 | 206,136 |
| Stolen CPUs of a relay's host, of 4 | 0.29 | 0.34 | 0.45 | 0.46 |

At 14 Gbit/s, keystrokes and requests were also 1.75 times as many. Both builds are calm at the target and collapse alike above it, so the second run's hosts were probably
below the target's needs. That is an inference, since the older build did not run on them.

**What stands in the way is the [collapse](bugs/packet-collapse.md).** The targets for recovery at full size have not been measured on the final code.

## At the round's end

The question: no run at full size has measured recovery with deferred reports and transferred circuits, since the second one collapsed. Do they, the overload marks and the new rules on
stale closes lose a stream or fail an open with 40,000 clients, and how long does each fault take? That takes the same 108 hosts and the same schedule.

The second question: does the same hold after the last changes to relays' closes, connectors' dials and queues, and copies on lossy links?

Both runs carried the load through every fault, with no wrong byte, no lost stream and no failed open apart from the offline site's. They cost 173 and 128 core-hours. The first includes 4 minutes of a start that failed, because the hosts lacked `nft`.
Steal was 9% and 8% at the median, so the hosts were better than in the runs above, and no change's own gain is shown. Each cell has afa9a0df, and then c0483671.

| Phase | Limit | Half of the hosts | 90% | Last | Relay hosts until the 90%, as above, second run | Why the last were last, second run |
|---|---|---|---|---|---|---|
| Open 95% of 250,000 streams | 77 | 77; 77 | 77; 77 | 77; 90 | 4, 3, 27, 8, 58 | The slow client host, with 26% stolen |
| A relay killed | 0.3 | 1.1; 1.1 | 1.1; 1.3 | 1.5; 1.5 | 8, 6, 42, 6, 38 | All alike: idle sessions spread their exchange over 0.9 s |
| A relay paused | 3.0: the report's deadline | 3.5; 3.6 | 3.7; 3.8 | 4.1; 9.5 | 8, 7, 42, 6, 37 | The slow host, with 12% idle, and a connector |
| A relay cut off from the others | 3.0 | 3.6; 3.5 | 3.6; 3.8 | 3.8; 4.2 | 9, 7, 42, 6, 36 | The slow host |
| A relay throttled to 20 Mbit/s | None | 8.2; 6.7 | 11.1; 10.0 | 11.4; 11.2 | 9, 7, 42, 5, 37 | Half-idle connectors: its circuits break one by one |
| A region of six relays cut off | 3.0 | 7.2; 8.8 | 9.4; 10.7 | 10.4; 12.3 | 10, 8, 41, 7, 34 | Queues at the remaining relays' hosts, where plain TCP's p99 was 6.5 s |
| All 48 connectors upgraded at once | 1.0 | 2.5; 2.5 | 3.0; 2.9 | 6.8; 9.1 | 12, 8, 43, 6, 32 | The ship's link. The next host took 3.4 |
| Close every stream | 20 | 21; 21 | 25; 27 | 46; 53 | 5, 4, 31, 4, 56 | More work: the ship's link |

A silent fault is now [reported at its deadline](report-deadline.md), so these rows no longer show when data flowed. The keystrokes of the interrupted streams do:

| p99 of their delay, s | afa9a0df | c0483671 | Target |
|---|---|---|---|
| A relay killed, cut off or throttled | 0.1 to 0.3 | 0.2 to 0.5 | Met |
| A relay paused | 0.1 | 4.7, while the slow host was congested | Met in one run |
| A region cut off, and the slowest | 8.0; 15 | 9.7; 19 | Missed: none over 5 |
| The upgrade | 1.8 | 2.1 | 2. All streams had resumed after 2.7 and 2.6 at p99, against 6.8 before |

| At the peak of 140 s | Limit | Typical | Slowest 1% |
|---|---|---|---|
| A keystroke's added delay, ms | Plain TCP: 21; 24, and 606; 236 at p99 | 21; 24 | 264; 144 |
| A 30 KB request on a new stream, ms | Two loaded round trips: 279; 289 | 371; 381 | 1,606; 1,565 |
| Relay CPUs for 7.85 Gbit/s | 11.2 | 31; 33 of 240 | |

**What still stands in the way.**

- **One host in each run had all 14,000 interruptions of the peak.** It lost a quarter of its CPU time, and plain TCP from it had a p99 of 8.2 and 5.9 s. Its transfers paused for up to 45 and 56 s, also for minutes after its keystrokes had recovered. That is not traced.
  Before the first fault, no other host with 2,000 clients had a pause of over 8 s.
- **A region's outage fills the next relays' hosts.** It had 9,694 and 21,212 of the 15,667 and 26,895 late reports, and the throttled relay nearly all others. The 895 and 773 breaks that one end never reported were mostly in that outage too.
- **Unexplained interruptions at clients,** 116,031 and 68,787 over the whole run: 75% and 62% met a plain TCP round trip of over 3 s, 23% and 34% one of 1 to 3 s, and 2% and 3% have no measured cause.
- No relay had over 22,728 circuits, so a crash with 30,000 remains untested at full size.

Steal by host, in % of its runnable time. Host 0 has the controller, 1 to 60 the relays, 61 to 84 the connectors and the rest the clients.

```
afa9a0df: 7 10 4 7 4 4 16 2 8 4 4 14 17 2 10 8 14 9 8 21 4 10 4 5 7 10 17 5 9 10 6 5 15 14 29 6 3 7 4 13 7 16 8 22 8 21 23 15 82 20 5 3 4 3 5 5 11 3 43 8 5 8 12 6 9 6 10 7 8 11 1 11 31 13 25 7 53 2 14 5 5 13 18 9 12 10 15 7 24 6 15 15 9 21 7 15 27 11 12 29 15 12 10 12 18 7 8 30
c0483671: 5 41 11 10 32 10 8 28 17 3 5 6 27 10 5 6 7 4 13 6 4 7 12 6 2 19 5 3 35 2 3 6 4 2 4 45 15 10 2 12 8 11 12 5 7 13 5 7 11 6 17 5 4 8 4 4 4 3 6 2 3 21 7 19 29 22 19 6 9 12 16 30 4 39 7 3 6 39 13 8 6 10 24 6 14 10 8 5 11 13 20 20 15 8 25 25 31 7 8 19 3 15 39 12 9 62 38 7
```
