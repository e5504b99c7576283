# The brief's full size with protocol 3

**Decision: a link lengthens its bursts as soon as a thread at either end is 55% busy, and only as far as the burst's own spacing
on arrival allows.** Hosts are limited by packets before they are by bytes, and a pacer that backs off sent more packets for each
byte. At twice a relay's target load on separate machines, interruptions fell from 6,058 to 0, and keystroke p99 from 963 to 203 ms
beside plain TCP's 186. The price is 1 to 3 ms at p99 on an access link behind a busy relay, and 18 ms at a busy relay's own full port.

## Questions

One machine of 32 cores holds the brief's counts, but only an eighth of its traffic, without wide-area delay, and all its hosts
share one scheduler. Its [stalls](stability.md) are a model of bad hosts. That leaves:

1. Does the damping that works against modelled stalls keep 60 relays calm at 8 Gbit/s on real virtual machines, where de75b2e
   had 73,489 interruptions before any fault?
2. Do leases, the connector's shared controller and default workers lose or stick any stream through the faults of
   `scenarios/jorvik.toml`, now with an upgrade of every connector and a site's outage of 60 s?
3. How far is keystroke p99 from plain TCP over the same hosts?

The smallest test bed for them is the scenario's 108 hosts with 512 cores. Six small hosts first showed that the scenario's
firewall, access links and packet faults work on such machines. [separate-machines.md](separate-machines.md) describes the tunnels.

## The first run

The code of cc871e39, with the peak held for 2 minutes and faults of 22 s, 35 s apart. The hypervisors took 3 to 47% of a host's
runnable time, 11% at the median.

| | Result |
|---|---|
| Wrong bytes, false EOFs or offsets, lost streams | 0 in 2,379,730 streams. de75b2e lost 141 |
| Failed opens, apart from the offline site's | 4 timeouts |
| Goodput before any fault | 6.0 Gbit/s |
| Added keystroke delay then, p50 and p99 | 207 and 2,540 ms. Plain TCP over the same hosts: 185 and 8,126 |
| Interruptions then | 135,338 in 109 s, nearly all of them silent client links |
| Breaks that one end reported late or never | 2,440 |
| Path RTT over the best, p90 | 1.0 in the ramp, 2.7 under load, and 11.8 among the faults |
| Relay Gbit per CPU-second | 0.37. de75b2e had 0.60 |

So nothing was lost, and nothing was calm. It showed these faults:

- **The hosts' networks were full within 4 s of the load's start,** at 220 to 350 Mbit/s for a relay. See below.
- **An upgrade's `Restarting` waited in the old process's queues,** so a third of the clients learned of it from a silent link, up to 6 s later.
- **A keystroke stream that had fallen behind stayed behind** its session's hundreds of transfers, for up to 215 s.
- **One end alone reported some breaks,** and a drained relay's finished circuits counted as breaks.
- **14 sessions stayed interrupted through a region's outage** although paths existed.

**Wrong guess: requests that took 400 to 600 s were stuck.** They belonged to the busiest clients, each with hundreds of streams in one
fair share.

## Which packets fill a host

The tunnels' CPU time was at a plateau of 1.8 cores whatever the bytes, and one machine has no such limit. So the next question went to
a fifth of the size, 22 hosts with 104 cores: which packets fill a relay's host, and does de75b2e send fewer? Packets are from `ss`. Each
column is one run of 35 s, on hosts that lost 1 to 62% of their runnable time.

| At the target load for each relay | de75b2e, one worker | cc871e39, one worker | Two workers | Long bursts forced on |
|---|---|---|---|---|
| Added p99 of Weir and of plain TCP, ms | 242, 62 | 68, 56 | 56, 61 | 97, 83 |
| Bulk packets that a relay sends each second | 6,700 | 6,500 | 8,100 | 3,500 |
| Interactive packets | 11,600 | 11,700 | 11,300 | 11,500 |
| Relay Gbit per CPU-second | 0.95 | 0.89 | 0.93 | 1.08 |

**Wrong guess: the same load for each relay gives the same collapse.** It was calm, and met the target. The full size has five times the
peers for each tunnel, and its busiest regions' hosts were near their plateau with keystrokes and heartbeats alone. The plain TCP
controls add another 3,300 packets a second to each relay's host. Twice the load did reproduce the collapse:

| At twice the load | cc871e39 | Forced on | Forced to 64 KiB | cc871e39, other hosts | **Chosen**, those hosts |
|---|---|---|---|---|---|
| Goodput, of 3.2 Gbit/s | 2.61 | 3.05 | 3.18 | 2.88 | 3.06 |
| Added p99 of Weir and of plain TCP, ms | 1,876, 4,686 | 430, 2,474 | 436, 3,473 | 963, 2,343 | 203, 186 |
| Interruptions | 22,012 | 4,394 | 3,564 | 6,058 | 0 |
| Bytes in a client's bulk segment | 2,700 | 15,200 | 17,500 | 3,000 | 13,400 |
| Bulk connections for 2,000 clients | 4,730 | 2,500 | 2,620 | 5,010 | 2,800 |
| Gbit per CPU-second of relays and connectors | 0.78, 0.60 | 1.44, 0.91 | 1.52, 0.92 | 0.87, 0.59 | 1.27, 0.73 |

The last column also has the [paced lanes](lanes.md), and lacks the exception for a connector's full port.

A burst is a millisecond of the rate, so below 11 Mbit/s it is one packet. Delay lowers the rate, and so raises the packets for each byte.
[Long bursts](round-priorities.md) already answered that, from 80% load towards clients and 90% towards servers. But a thread is split at 85%, and its
halves then ran at 55 to 70% and never qualified. de75b2e had one worker in its run, and so it batched.

## Long bursts on slow links

Starting earlier makes long bursts the normal state of a relay, so they must cost an access link nothing. Simulator, added p99 in ms beside two
downloads, one seed:

| Link | No long bursts | The old rule | Only reports of a whole burst | **The burst's own span, averaged** |
|---|---|---|---|---|
| 5 Mbit/s, 80 ms | 8.6 | 204 | 7.9 | 8.4 |
| 50 Mbit/s, 40 ms | 2.3 | 74 | 3.3 | 4.8 |
| Wi-Fi, 5 Mbit/s | 31 | | 152 | 33 |
| A site's 100 Mbit/s, 20 clients | 2.6 | 19 | 3.8 | 4.5 |
| Each relay's port, 100 Mbit/s | 29 | 102 | 47 | 47 |

- **The old rule was wrong on every slow link,** whenever a relay passed 80%. A report that covered one record showed no spacing, and
  quadrupled the burst.
- Wi-Fi delivers most short bursts at once, so single spacings mislead. Their sum over the bytes does not.
- The delay that a link puts down to the CPU now grows with the square of the burst. With half the present scale, 200 Mbit/s had 37 ms.
- **Failed: long bursts at a connector's full port.** Its controller took them for a queue, and 100 uploads got 40% of the port. There they
  still wait for saturation.

## The second run

Its question: do long bursts, quiet links and the fixes above keep the full size calm, which a fifth of it cannot show?

The same schedule, on a build with every change of this entry and of [lanes](lanes.md), [breaks](breaks.md) and
[quiet links](quiet-links.md), but before the fixes for a link that becomes much slower.
The hosts were worse: 26% steal
at the median, against 11%.

| Before any fault | First run | Second run |
|---|---|---|
| Goodput, Gbit/s | 6.0 | 7.1, and 8 among the faults |
| Added keystroke delay, p50 and p90, ms | 207, 860 | 25, 138 |
| The same of plain TCP | 185, 2,032 | 24, 165 |
| Client hosts, of 20, with under 200 interruptions | 6 | 17 |
| A relay's CPUs, at about 370 Mbit/s | 0.81 | 0.50 |
| Path RTT over the best, p90 | 2.7 | 1.01 |

The network no longer collapses. What is left:

- **A host that runs 2,000 clients without enough CPU does not recover for minutes.** Two lost 3.5 and 4.3 of their 8 CPUs, fell two minutes
  behind in the ramp, and had every lost stream and failed open. A laptop runs one client, but a loop in which lateness causes dials
  and builds is not ruled out, and one of them ran out of descriptors.
- **13 streams were reset as `too_few_relays` among 60 working relays,** on such a host, while one relay was cut off from the others. That is the
  reset rule's second row, for a client that hears only that relay. A client should have to hear more than one relay say it in a large network.
- **Under the faults, silent client links return,** 5,000 to 80,000 in a fault's window, and most windows have reports after 5 s. They were not
  split by host.
- 29% of an upgrade's interruptions are still reported as a failed link, although the p99 of its reports fell from 7.3 to 1.9 s.
- The rolling restart still had 816 interruptions with the reason `finished`, down from 1,881.
- No relay had 30,000 circuits, and the peak was held for 2 minutes and not 10. A run of this length costs 150 core-hours and has 140 MB of results.
