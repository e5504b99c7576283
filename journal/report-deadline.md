# The report's deadline

**Decision: the link of a client or connector is silent 4 s after the last answered ping, whatever other bytes arrive. An unanswered ping is
repeated once per interval. Any byte ends the silence and starts the 4 s again.**

The timeout used to start again with every byte and every late wakeup, so it had no bound ([links-4](bugs/links-4.md)).

| Option | Result |
|---|---|
| Only a pong ends a silence that the deadline has caused | Not built. The report has been made by then, and a link that delivers bytes would count as offline |
| A new ping always gets the minimum RTT and 0.3 s | Built and removed. Each queued pong then bought time for the next one, and the model test found a report after 5 s |
| One ping at a time | Built and removed. Two round trips of 2 s in a row pass the deadline. Behind one router, 24 seeds had 124 interruptions, and 116 with repeated pings (92 without any deadline) |
| A deadline between relays | Not built. Those links close when they are silent, so a queue or a starved host would destroy circuits |
| A quiet heartbeat of 1.8 s | Built and removed. On a satellite link it took 4,652 bytes in 25 s, over the limit of 4,500. It is 2 s |

A relay pings a client only when it hears nothing, so its deadline counts from the last byte. The client's own deadline covers the rest.

## Cost

When a policer cuts a download from 20 Mbit/s to 128 kbit/s, all 48 simulator seeds have a false interruption, where about 40 had. None loses a stream.

False interruptions per client in 120 s on real processes, and the share of time interrupted, for four clients each in one run:

| Link | Before | With the deadline |
|---|---|---|
| 500 kbit/s, 0.8 s, another program's download in a queue of 1 s | 2.2 (1%) | 7.0 (9%) |
| The same, 2 s | 7.5 (15%) | 10.5 (33%) |
| The same, 3 s | 6.8 (25%) | 9.5 (42%) |
| 1 Mbit/s, 0.9 s, 3% loss, a download through Weir | 0 | 0.5 (0%) |

No stream was lost. The longest keystrokes took 5.3, 8.6, 12.3 and 8.3 s before, and 5.7, 8.8, 15.2 and 4.4 s after.

`scenarios/shared-queue.toml`, with 600 clients behind a queue of 5 s, had 10,000 to 26,000 interruptions in two runs of a test build, against 4,600 with an
earlier release build, and missed its final p99 in one. The deadline is the likely cause: a link that stays that slow is reported every 4 s, and repeated
pings keep their full rate in the queue. Not tried: one ping at a time while the last round trip took over 3 s.

## Still open

Of 6,000 fresh simulator seeds none lost a stream, and two had a delay outside the known bounds. In 777002912 a relay's interactive connections are dropped,
and its neighbor closes their link only after 9.4 s, since links between relays have no deadline. 777000022 is a degraded relay among three.
Neither was run on earlier code.
