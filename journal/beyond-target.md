# Beyond the target load

## Question

Which resource runs out first when the load on the same relays doubles, or rises fivefold, and does the network then refuse work, lose nothing and recover?
One machine carries an eighth of the target and has no ports that fill. A fifth of the network, 26 hosts, has the same load for each relay as the whole.

## Result

**The first resource is the packet rate of a relay's host,** at 500 to 1,400 Mbit/s with its tunnel. The relay's threads were 25 to 77% busy then, and no node exceeded its buffer limit.
The network refuses work and has no interruption once the crowd has left, but it is not calm meanwhile: see [packet-collapse](bugs/packet-collapse.md).

`scenarios/beyond-target.toml` on ce7f238e, one run each. Steal was 1 to 48%, and 12 and 9% at the medians. The base load is 1.6 Gbit/s.

| | `twice` | `five-times` |
|---|---|---|
| Goodput at the peak, Gbit/s | 2.9 of 3.2 | 3.3 of 8 |
| Interruptions at the peak, before the faults | 867 | 76,677 |
| Opens refused as `busy`; at a limit; timed out | 17,137; 0; 0 | 203,748; 8,519; 4,088 |
| Opens refused as `network_unavailable` or `site_offline`, which was false | 1 | 100 |
| Streams that Weir reset | 0 | 584, by [eviction](bugs/congestion-eviction.md) |
| Streams that the generator gave up | 12 | 1,514 |
| Slowest keystroke in the region's outage, s | 25 | 154 |
| Interrupted keystrokes in the upgrade, p99, s | 20 | 93 |
| One-sided reports | 255 | 23,166 |
| The last interruption after the crowd's end, s | Within 15 | Within 25 |
| Added p99 from 45 s after it, ms | 189 | 38,000 |
| Most circuits at a relay; its RSS, MiB | 30,497; 309 | 29,233; 310 |

At five times the load, the next resources were the CPUs of one site's host, its connectors' descriptors, and then their local ports.

## On e816555c

One run each, on other hosts than above. Steal was 16 and 35% at the medians.

- **`five-times`.** No stream was evicted, but the generator gave up 6,494 that had stalled. One upgrade on a host with full CPUs failed safely, as "did not answer in time".
  The runner then lost that host's records, so the run's history check is void.
- **`crash`.** A relay with 27,510 circuits was killed. No stream was lost. At p99 they were reported after 1.3 s and resumed after 2.8 s, and the checker counted 727 reports as one-sided.
  The 75,000 idle streams took some connectors to their limits, with 423,000 opens refused as `busy`. All connectors were then upgraded. Eight resumed in 2 to 3 s on average.
  Two with about 16,000 streams lost their links 5 s later and took 12 s.

## Not traced

- Six streams stayed parked at a connector after their clients had finished. That was later traced to a [lost withdrawal](bugs/lost-withdrawal.md).
- At twice the load, one link between two relays closed with 3,362 circuits, as a failed connection. Plain TCP between those hosts took under 1 s.

## A false alarm

The checker found two false confirmed offsets. A connector without free ports had reused one while its first stream was still draining, and the checker joined that stream's
later events to the second. It now joins them by the client's id, and the same records have none.

## The keystrokes that stayed behind

Over 1% of the keystroke streams stayed minutes behind until the transfers had ended. The simulator shows [one cause](bugs/demoted-keystrokes.md).

## Do the marks help on real hosts?

The [marks for a queue in front of a relay's host](bugs/packet-collapse.md) were chosen in the simulator, which has no CPUs. Only separate hosts have both limits. So be403150 and
68c0adfa, which has their first form and other changes to rate control, ran in turn on the same 26 hosts. The load was that of `five-times` for 70 s, without faults or the history check. It cost 68 core-hours.

| In the order of the runs | be403150 | 68c0adfa | 68c0adfa | be403150 |
|---|---|---|---|---|
| Steal at the median, and its range, % | 39 (18 to 71) | 44 (12 to 65) | 42 (9 to 70) | 45 (8 to 75) |
| Goodput at the peak, Gbit/s of 8 | 3.0 | 3.4 | 4.0 | 3.0 |
| Added keystroke p99 of Weir; of plain TCP, s | 2.3; 2.1 | 1.9; 2.7 | 1.5; 1.5 | 2.3; 3.6 |
| Interruptions at the peak | 11,064 | 43,069 | 36,533 | 57,823 |
| Hops built at the peak | 132,733 | 137,498 | 117,456 | 113,234 |
| Opens refused as `busy`; failed otherwise | 120,977; 0 | 109,391; 378 | 91,891; 2 | 100,754; 0 |
| Streams that the generator gave up at the end | 2,387 | 3,248 | 134 | 3,047 |
| Interruptions from 40 s after the crowd | 994 | 6,974 | 198 | 0 |

**The runs do not answer the question.** The newer build carried 13 to 33% more, but built as many circuits, and the interruptions vary more between runs than between builds. These hosts lost over 40% of their CPU time,
and neither build met the queues of 10 to 30 s that the earlier runs had. In the second run, one client host's generator was 0.6 s late at p99.
