# Naming the part of a path that limits a transfer

**Problem.** With 8% loss on a 1 Mbit/s hotel link, and with a 1 Mbit/s site uplink, a download ran at about 100 kB/s, and `weir doctor` said "No problem found" both times.

## Options

| Option | Why not, or why |
|---|---|
| Compare each hop's RTT, as `weir ping` does | The pacer holds a full link's queue at tens of milliseconds, and the trial's two cases showed 25 to 53 ms and 24 ms. Not built |
| A speed test to each hop | It adds load to a link that is already full, and relays would have to generate traffic. Not built |
| Relays' published impairments | They leave out clients' links and need four contending clients. Used only to tell which end of a link is at fault |
| Time accounting in each circuit | It costs state and clock reads on the forwarding path. Not built |
| **Ask each hop where the data waits** | Credit keeps the backlog in front of the bottleneck, so the last standing backlog names it. It needs no state at a relay |

The client sends seven rounds of requests and takes medians. Its driver runs the monitor, so simulations without one are unchanged, and an idle client sends the same bytes with and without it. The client passes its verdict to the connector, so the help desk has one for a technician who has gone offline. A connector's own view would show only that the path is slow.

## Results

Twelve limits in both directions, each on 60 seeds of the simulator with up to three verdicts a seed: no wrong verdict after the fixes below. With real processes, the first measurement named each of the four parts.

## Wrong guesses

| Guess | What happened | Fix |
|---|---|---|
| The rate controller's loss estimate is a loss rate | It counts a recovery once and starts from 250 packets: 0 to 3.1% on a link that lost 8%, and 1.0% for 3% | The kernel's retransmission counts, read only for sampled links: 6.2 to 6.6% for 5% and the queue's own drops. The simulator supplies none, so a real-process test checks the figure |
| Its delivered rate is the link's rate | A link behind a lossy one showed 1.3 MB/s for a transfer of 78 kB/s | The difference of the link's running total of cells |
| No median backlog means a slow sender | One of 30 runs with lossy relays named the service | A backlog in more than one sample gives no verdict |
| A blocked sender without a link above 1% loss is limited by its window | One of 30 runs with a lossy site said so at 0.4% | A fifth of the thresholds suffices there |

## Open

A link has two ends. A single client behind a narrow port of its entry or last relay cannot be told from a narrow access link or site uplink, unless that relay's other link loses packets or also has a backlog. The verdict therefore [names both ends](bugs/wrong-diagnosis.md).
