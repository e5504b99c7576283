# Many clients behind one long queue

**Decision: a client whose last pong was a second late, on every link, adds no circuit and few dials until one is in time again.**
600 clients behind one overloaded link used to keep it full for good at 4.5 times their usual traffic. They now recover within 24 to 32 s.
At three times their usual traffic they still do not within a minute.

## Problem

At [full size](full-size.md), hosts with 2,000 clients fell minutes behind, and one ran out of descriptors. They had nearly all timed-out opens and late reports.

**Wrong guess: the clients' CPU.** Neither way of taking it shows a loop. One run each, on real processes:

| | Dials and builds | Result |
|---|---|---|
| 1,000 clients get 3% of a CPU for 40 s | 44 further hops for 12,000, and 4.4 descriptors per client at the peak | Keystroke p99 is 48 ms 10 s later. No stream is lost |
| 2,000 clients start on a thread that is stopped 60% of the time | 1.1 circuits built per circuit in use | The ramp takes 75 s instead of 10, at 18 ms of CPU per client. The profile is flat |

A late client reads its sockets before its timers declare anything. In the first run, the client logged 257 of the connector's 16,364 interruptions after 5 to 10 s,
since it had not run, and missed none. But those hosts also ran the tunnels of their network, so packets were late while the clients ran.

`scenarios/shared-queue.toml` shows that. The clients' usual traffic is 2 Mbit/s. Their link has 1 Mbit/s for 20 s, and then 9 for a minute, with a queue of 5 s.
Every link goes silent, which looks like an outage. All damping then ended, since it used only links that were not silent and dials that had begun after the last silence.

## What fills the link

From the packets on it and the relays' counters, at 6 Mbit/s. Each row adds to those above, in one run on a busy machine. About 70 connections a second are not the clients'.

| Change | TCP connections a second | Hops built a second | What was left |
|---|---|---|---|
| Before | 700 to 1,200 | 90 to 110 | 10 to 14 descriptors per client |
| Failed: the delay counts while a link has measured it in the last 12 s | 750 to 1,100 | 50 | With loss, TCP is silent for longer, and 12 dials start again |
| The overload lasts until a pong is in time. Dials back off | 700 to 900 | 55 | SYNs and their answers, a third of the link |
| Failed: one TLS handshake at a time where TCP takes 2 s | The same | 55 | Few dials got that far |
| A revived link starts no measurement of the regions; the margin rises | 130 | 55 to 70 | Retransmissions, over half of the uplink |
| A link with a long queue retransmits a quarter as often | 100 | 95 | Probes of path checks, of up to 129 KiB |
| No probe where TCP takes 1.5 s | 90 | 105 | Builds that were removed for a silent link, and started again |
| No further build, and none is removed; intervals between dials double | 80 | 2 | See below |

The first five rows had larger replies, and so more than 2 Mbit/s of usual traffic. The first was repeated with the smaller ones.

**Failed: any link's last pong counts.** An idle link keeps the pong that waited out an earlier outage for 25 s, so the next outage looked like an overload. Only the newest pong counts.

## Results

At 9 Mbit/s, with seeds 1 to 3, alternating. The first two runs with the change lack the rule about the newest pong.

| | Before | After |
|---|---|---|
| Seconds until the queue is under 0.1 s | Not within 60 | 32, 24, 24 at most |
| Keystroke p99 in the last 10 s | 20.4, 20.3, 22.9 s | 142, 113, 102 ms |
| Failed opens | 149, 346, 144 | 14, 13, 18 |
| Interruptions at clients | 17,106, 16,789, 17,766 | 4,781, 4,266, 4,510 |
| Breaks that one end logged after over 5 s or never | 323, 347, 360 | 46, 46, 10 |
| Hops built, of which about 9,500 in the ramp | 25,168, 24,676, 25,765 | 12,225, 11,906, 12,790 |

No run lost a stream. In the simulator, `stability::a_queue_of_seconds_before_all_links_causes_few_dials` gives one client 3 to 6 s of delay and 20% loss.
It had 14 sockets in 7 of 8 cases, and now has 2 to 5.

## Not reached

- **At 6 Mbit/s the link stays full.** Single cells take half of it, 1,240 a second in each direction where 290 are usual. An RTT above 3 s makes a link silent in every round trip,
  so every session reports a break on each of its subflows, and hedges every keystroke. Answers to queries take another quarter. Fewer reports would break the promise of 5 s.
- **The first seconds still have 12 dials for each client,** and 15 descriptors. Until a late pong has arrived, the queue cannot be told from an outage.
- **Reports wait in the queue.** A `Break` crosses it like any cell, so the far end logs it late, and opens time out. At 6 Mbit/s, 807 were late, against 228 before.
  In one early run, the connector never logged 6 of the clients' 8,990 interruptions. They were not traced.
- The rolling restart's interruptions with the reason `finished` were not reproduced: 600 clients with 200 ms of delay and 3% loss had no interruption at all.
  At full size they are 412, beside 61,185 of silent client links. A connector takes a finished subflow for a break only once it has reported all the others.
